#include "platform/real/objects/clouds/secrets.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <boost/algorithm/string.hpp>
#include <csignal>
#include <filesystem>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/c_strings.hpp"
#include "platform/real/files.hpp"
#include "platform/real/objects/file_store.hpp"

namespace tidewright::platform {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t secret_bytes_max = 64 * KiB;
constexpr auto command_time_max = 60s;
constexpr int tries_max = 3;

// In a process group of its own, with none of our signals blocked. 0 if it cannot be started.
pid_t start(const std::vector<std::string>& command, const Descriptor& output) {
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, output.get(), 1);
  for (const int unused : {0, 2}) ::posix_spawn_file_actions_addopen(&files, unused, "/dev/null", O_RDWR, 0);
  posix_spawnattr_t attributes;
  sigset_t none, all;
  ::sigemptyset(&none);
  ::sigfillset(&all);
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigmask(&attributes, &none);
  ::posix_spawnattr_setsigdefault(&attributes, &all);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);
  pid_t child = 0;
  const int error =
      ::posix_spawnp(&child, command[0].c_str(), &files, &attributes, c_strings(command).data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  return error == 0 ? child : 0;
}

// A home that was copied, or mounted in a container, keeps links to folders that this machine never had.
// But one that leads into an empty folder is waiting for a mount.
bool is_stale_link(std::filesystem::path folder) {
  namespace fs = std::filesystem;
  std::error_code error;
  while (folder.has_relative_path() && !fs::exists(fs::symlink_status(folder, error)))
    folder = folder.parent_path();
  if (fs::exists(folder, error)) return false;
  fs::path target = folder.parent_path() / fs::read_symlink(folder, error);
  while (target.has_relative_path() && !fs::exists(target, error)) target = target.parent_path();
  return !fs::is_empty(target, error) && !error;
}

}  // namespace

std::string first_variable(std::initializer_list<const char*> names) {
  for (const char* name : names)
    if (const char* value = std::getenv(name); value != nullptr && *value != 0) return value;
  return "";
}

bool is_true(const std::string& setting) {
  return std::ranges::any_of(std::array{"true", "yes", "on", "1"},
                             [&](const char* word) { return boost::iequals(setting, word); });
}

std::string text_in(const nlohmann::json& object, const char* member) {
  return object.contains(member) && object[member].is_string() ? object[member].get<std::string>() : "";
}

Result<std::string> secret_in_file(const std::string& setting, const std::string& path) {
  if (const Result<std::string> text = read_text(path)) return boost::trim_copy(*text);
  return unavailable(setting + " names no file that can be read");
}

Result<std::string> settings_in_file(const std::string& path, bool is_named) {
  static std::mutex mutex;
  static std::set<std::string> seen;  // a process has three such paths
  struct stat status {};
  const bool is_there = ::stat(path.c_str(), &status) == 0;
  const int error = errno;
  std::unique_lock lock(mutex);
  if (is_there) seen.insert(path);
  const bool is_expected = is_named || seen.contains(path);
  lock.unlock();
  if (is_there) return read_text(path);
  if (is_expected || error != ENOENT || !is_stale_link(std::filesystem::path(path).parent_path()))
    TW_TRY(check_absence(path, error));
  return "";
}

Result<std::string> secret_from_command(const std::string& source, const std::vector<std::string>& command) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return system_failure("start", source);
  const Descriptor output(ends[0]), input(ends[1]);
  ::fcntl(output.get(), F_SETFL, O_NONBLOCK);
  const pid_t child = start(command, input);
  if (child == 0) return unavailable(source + " cannot be started; install it on this machine");

  // An agent that it starts may keep the pipe open, so only its own end is waited for.
  std::string text;
  const auto deadline = std::chrono::steady_clock::now() + command_time_max;
  while (text.size() <= secret_bytes_max && std::chrono::steady_clock::now() < deadline) {
    pollfd readable{output.get(), POLLIN, 0};
    ::poll(&readable, 1, 5);
    int status = 0;
    const bool has_ended = ::waitpid(child, &status, WNOHANG) != 0;
    std::array<char, 4 * KiB> part{};
    for (ssize_t size = 1; size > 0 && text.size() <= secret_bytes_max;) {
      size = ::read(output.get(), part.data(), part.size());
      text.append(part.data(), std::max<ssize_t>(size, 0));
    }
    if (has_ended && status != 0) return unavailable(source + " failed; run it by hand to see why");
    if (has_ended) return text;
  }
  ::kill(-child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  return unavailable(source +
                     (text.size() > secret_bytes_max ? " printed too much" : " did not end in a minute"));
}

Result<std::string> secret_from_server(const std::string& source, Http& http, HttpRequest request) {
  request.browses = false;
  request.silence_max = 5s;
  const std::string server = Url(request.url).host + ":" + Url(request.url).port;
  const auto throttled = [&] { return unavailable(source + " is throttling requests"); };
  Tries while_throttled(server, http.throttles());
  for (int tries = 1;;) {
    if (!while_throttled.wait_for_turn()) return throttled();
    std::string text;
    const Result<HttpResponse> response = http.perform(request, [&](const HttpResponse&, ByteView body) {
      text.append(reinterpret_cast<const char*>(body.data()), body.size());
      return text.size() <= secret_bytes_max;
    });
    TW_TRY(response);
    const long status = response->status;
    if (status == 200 && response->broken.empty() && text.size() <= secret_bytes_max) {
      http.throttles().note_served(server);
      return text;
    }
    const std::string code = response->error_code();
    if (status == 429 || (status == 503 && response->headers.contains("retry-after")) ||
        code.starts_with("Throttling") || code == "SlowDown" || code == "RequestLimitExceeded") {
      while_throttled.note_throttled("", response->retry_after);
      if (while_throttled.rest()) continue;
      return throttled();
    }
    if (tries == tries_max || (status < 500 && status != 429)) {
      if (!response->broken.empty())
        return unavailable(fmt::format("{} cannot be reached: {}", source, response->broken));
      return unavailable(fmt::format("{} gave no credentials ({})", source, response->summary()));
    }
    std::this_thread::sleep_for(200ms * tries++);
  }
}

}  // namespace tidewright::platform
