#include "field/files.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <system_error>

namespace tidewright::field {
namespace {

constexpr std::int64_t second_ns = 1'000'000'000;

// Tools that copy a file with its time, such as tar, may keep only the whole seconds.
bool same_time(std::int64_t a_ns, std::int64_t b_ns) {
  return a_ns == b_ns || a_ns == b_ns - b_ns % second_ns || b_ns == a_ns - a_ns % second_ns;
}

}  // namespace

Result<File> File::pin(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0)
    return unavailable(fmt::format("{} cannot be read: {}", path, std::generic_category().message(errno)));
  if (!S_ISREG(status.st_mode)) return unavailable(path + " cannot be read: it is not a file");
  return File{path, static_cast<std::uint64_t>(status.st_size),
              status.st_mtim.tv_sec * second_ns + status.st_mtim.tv_nsec};
}

Result<> File::check() const {
  const Result<File> now = pin(path);
  TW_TRY(now);
  if (now->bytes == bytes && same_time(now->modified_ns, modified_ns)) return {};
  return failure(fmt::format(
      "{} has changed since the job was submitted (its {} differs); submit again once the files are final",
      path, now->bytes == bytes ? "modification time" : "size"));
}

const Stretch& Files::stretch(std::uint32_t member, std::uint32_t variable, std::uint32_t snapshot) const {
  const auto& all = members.at(member).stretches.at(variable);
  const auto after = std::ranges::upper_bound(all, snapshot, {}, &Stretch::first_snapshot);
  TW_CHECK(after != all.begin());
  return after[-1];
}

std::uint32_t Files::slab_snapshots_max() const {
  return std::ranges::max(layouts, {}, &Layout::slab_snapshots).slab_snapshots;
}

}  // namespace tidewright::field
