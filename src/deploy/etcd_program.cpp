#include "deploy/etcd_program.hpp"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <mutex>
#include <sstream>

#include "base/c_strings.hpp"
#include "base/own_files.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view tested_version = "3.4.23";

// A bundle has etcd beside our own program.
Result<fs::path> find_program() {
  if (const auto own = own_file("etcd"); own && ::access(own->c_str(), X_OK) == 0) return *own;
  const char* path = std::getenv("PATH");
  std::istringstream folders(std::string(path ? path : "") + ":/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path program = fs::path(folder) / "etcd";
    if (program.is_absolute() && ::access(program.c_str(), X_OK) == 0) return program;
  }
  return failure("etcd is not installed; install etcd-server, or use the folder that `make bundle` makes");
}

Result<std::string> version_of(const fs::path& program) {
  const platform::Descriptor output(::memfd_create("etcd-version", MFD_CLOEXEC));
  if (!output) return platform::system_failure("run", program);
  const std::vector<std::string> words{program, "--version"}, environment{"GOMAXPROCS=1"};
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  pid_t child = 0;
  const int error = ::posix_spawn(&child, program.c_str(), &files, nullptr, c_strings(words).data(),
                                  c_strings(environment).data());
  ::posix_spawn_file_actions_destroy(&files);
  errno = error;
  if (error != 0) return platform::system_failure("run", program);
  while (::waitpid(child, nullptr, 0) < 0 && errno == EINTR) {
  }
  constexpr std::string_view heading = "etcd Version: ";
  std::string text(64, '\n');
  if (::pread(output.get(), text.data(), text.size(), 0) < 0 || !text.starts_with(heading))
    return unavailable(program.string() + " does not tell its version");
  return text.substr(heading.size(), text.find('\n') - heading.size());
}

}  // namespace

Result<fs::path> find_etcd() {
  Result<fs::path> program = find_program();
  TW_TRY(program);
  // A package may be upgraded under a running node.
  static std::mutex mutex;
  static std::pair<fs::path, fs::file_time_type> checked;
  std::error_code ignored;
  const std::pair found(*program, fs::last_write_time(*program, ignored));
  const std::scoped_lock lock(mutex);
  if (found == checked) return program;
  const Result<std::string> version = version_of(*program);
  TW_TRY(version);
  if (*version != tested_version) {
    return bad_input(fmt::format(
        "{} is etcd {}, but Tidewright reads etcd's own files, and is tested only with {}; put that first on "
        "PATH, or use the wheel or the bundle, which bring it",
        program->string(), *version, tested_version));
  }
  checked = found;
  return program;
}

Result<> check_etcd_version() {
  const Result<fs::path> program = find_etcd();
  if (!program && program.error().kind == Error::Kind::bad_input) TW_TRY(program);
  return {};
}

}  // namespace tidewright::deploy
