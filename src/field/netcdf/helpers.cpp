#include "field/netcdf/helpers.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "field/netcdf/dataset.hpp"
#include "field/netcdf/library.hpp"

namespace tidewright::field::netcdf {
namespace {

// They mostly wait for the file system, so they are not held to the number of cores.
constexpr std::size_t helpers_max = 16;
constexpr std::size_t pieces_each_min = 8;

// An exception must not unwind into the parent's callers.
[[noreturn]] void help(int pipe, const std::function<Bytes(std::size_t)>& work, std::size_t first,
                       std::size_t stride, std::size_t pieces) noexcept {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::FILE* answers = ::fdopen(pipe, "w");
  for (std::size_t piece = first; answers != nullptr && piece < pieces; piece += stride) {
    const Bytes answer = work(piece);
    const std::size_t size = answer.size();
    if (std::fwrite(&size, sizeof size, 1, answers) != 1 ||
        std::fwrite(answer.data(), 1, size, answers) != size || std::fflush(answers) != 0)
      break;
  }
  ::_exit(0);
}

}  // namespace

Helpers::Helpers(std::size_t pieces, std::function<Bytes(std::size_t)> work)
    : pieces_(pieces), work_(std::move(work)) {
  const std::size_t count = std::min(pieces / pieces_each_min, helpers_max);
  if (count < 2) return;
  nc_strerror(NC_NOERR);  // loads the library once for all of them
  for (std::size_t helper = 0; helper < count; ++helper) helpers_.push_back(start(helper, count));
}

Helpers::~Helpers() {
  for (const auto [process, answers] : helpers_) {
    if (process < 0) continue;
    ::kill(process, SIGKILL);
    if (answers != nullptr) std::fclose(answers);
  }
  for (const Helper& helper : helpers_)
    if (helper.process >= 0) ::waitpid(helper.process, nullptr, 0);
}

Helpers::Helper Helpers::start(std::size_t first, std::size_t stride) const {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return {};
  std::unique_lock lock = lock_library();  // or the child might inherit another thread's half-made call
  Helper helper{::fork()};
  lock.unlock();
  if (helper.process == 0) help(ends[1], work_, first, stride, pieces_);
  ::close(ends[1]);
  if (helper.process > 0) helper.answers = ::fdopen(ends[0], "r");
  if (helper.answers == nullptr) ::close(ends[0]);
  return helper;
}

Bytes Helpers::next() {
  const std::size_t piece = next_++;
  TW_CHECK(piece < pieces_);
  std::FILE* answers = helpers_.empty() ? nullptr : helpers_[piece % helpers_.size()].answers;
  if (std::size_t size = 0; answers != nullptr && std::fread(&size, sizeof size, 1, answers) == 1) {
    Bytes answer(size);
    if (std::fread(answer.data(), 1, size, answers) == size) return answer;
  }
  return work_(piece);
}

}  // namespace tidewright::field::netcdf
