#include "deploy/process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/c_strings.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::uintmax_t log_bytes_max = 4 * MiB;  // at a start; then it becomes log.1
constexpr int could_not_run = 127;                 // as the loader of shared libraries also says

std::string proc_file(pid_t pid, const char* name) {
  return platform::read_text(fmt::format("/proc/{}/{}", pid, name)).value_or("");
}

// The value of one line of /proc/PID/status; empty if there is none.
std::string_view field_in(std::string_view status, std::string_view name) {
  const std::size_t at = status.find(fmt::format("\n{}:\t", name));
  if (at == std::string_view::npos) return {};
  status.remove_prefix(at + name.size() + 3);
  return status.substr(0, status.find('\n'));
}

pid_t number_in(std::string_view text) {
  pid_t number = -1;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// The first thread shows as a zombie while the others still hold files and ports. A process that is being
// reaped shows as dead, or with no threads and no signals.
bool shows_end(std::string_view status) {
  const std::string_view state = field_in(status, "State"), threads = field_in(status, "Threads");
  return threads == "0" || (threads == "1" && (state.starts_with('Z') || state.starts_with('X')));
}

// Runs between fork and exec, so it may only make system calls.
[[noreturn]] void become(char** arguments, char** environment, int log, bool ends_with_caller,
                         const char* folder) {
  if (ends_with_caller) ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::setsid();
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  const int output = ::fcntl(log, F_DUPFD, STDERR_FILENO + 1);
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(output, STDOUT_FILENO);
  ::dup2(output, STDERR_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  if (::chdir(folder) == 0) ::execve(arguments[0], arguments, environment);
  constexpr std::string_view complaint = "the program could not be run\n";
  platform::write_all(STDERR_FILENO, std::as_bytes(std::span(complaint)));
  ::_exit(could_not_run);
}

}  // namespace

Process::Census Process::take_census() {
  Census census;
  std::error_code error;
  for (fs::directory_iterator at("/proc", error), end; !error && at != end; at.increment(error)) {
    const pid_t pid = number_in(at->path().filename().string());
    // Its children may have the same command line, but lead no session.
    if (pid <= 0 || ::getsid(pid) != pid) continue;
    if (number_in(field_in(proc_file(pid, "status"), "Uid")) != pid_t(::getuid())) continue;
    std::istringstream words(proc_file(pid, "cmdline"));
    for (std::string before, word; std::getline(words, word, '\0'); before = word) {
      if (before == "--data" || before == "--data-dir") census[word] = pid;
    }
  }
  return census;
}

Process::Process(fs::path folder, const Census& census) : folder_(std::move(folder)) {
  pid_ = number_in(platform::read_text(folder_ / "pid").value_or(""));
  if (pid_ <= 0 || proc_file(pid_, "cmdline").find('\0' + data().string() + '\0') == std::string::npos)
    pid_ = 0;
  if (const auto found = census.find(data()); pid_ == 0 && found != census.end()) {
    pid_ = found->second;
    write_pid();
  }
}

// By a rename, so that nobody reads it half written.
bool Process::write_pid() const {
  const fs::path draft = folder_ / "pid.new";
  ::unlink(draft.c_str());  // `down` works in any folder, where this may be a stranger's link
  const platform::Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  const std::string text = fmt::format("{}\n", pid_);
  return file && platform::write_all(file.get(), std::as_bytes(std::span(text))) &&
         ::rename(draft.c_str(), (folder_ / "pid").c_str()) == 0;
}

bool Process::data_is_in_use() const {
  if (platform::is_locked(data())) return true;
  std::error_code error;
  for (fs::directory_iterator at(data() / "member/wal", error), end; !error && at != end;
       at.increment(error)) {
    const platform::Descriptor file(::open(at->path().c_str(), O_RDONLY | O_CLOEXEC));
    struct flock lock {};
    lock.l_type = F_RDLCK;
    if (file && ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) return true;
  }
  return false;
}

Result<> Process::check_no_stranger() {
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  for (; !exists() && data_is_in_use(); std::this_thread::sleep_for(20ms)) {
    if (std::chrono::steady_clock::now() < deadline) continue;
    return failure(data().string() +
                   " is in use by a process that cannot be found; if the folder was moved while the "
                   "cluster ran, move it back");
  }
  return {};
}

Result<> Process::start(const Command& command) {
  TW_TRY(platform::create_folder(folder_));
  std::error_code ignored;
  if (fs::file_size(log(), ignored) > log_bytes_max) fs::rename(log(), folder_ / "log.1", ignored);
  const platform::Descriptor output(::open(log().c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!output) return platform::system_failure("write", log());
  auto arguments = c_strings(command.arguments), environment = c_strings(command.environment);
  const pid_t child = ::fork();
  if (child < 0) return platform::system_failure("start", command.arguments[0]);
  if (child == 0)
    become(arguments.data(), environment.data(), output.get(), command.ends_with_caller,
           command.works_in_folder ? folder_.c_str() : "/");
  pid_ = child;
  gave_up_ = false;
  if (write_pid()) return {};
  // Nobody could find it again.
  auto error = platform::system_failure("write", folder_ / "pid");
  TW_TRY(end({this, 1}, SIGKILL));
  return error;
}

// In case it is our child.
void Process::reap() {
  int status = 0;
  if (::waitpid(pid_, &status, WNOHANG) != pid_) return;
  constexpr std::array crashes{SIGSEGV, SIGBUS, SIGABRT, SIGILL, SIGFPE};
  gave_up_ = WIFEXITED(status) ? WEXITSTATUS(status) < could_not_run
                               : std::ranges::count(crashes, WTERMSIG(status)) > 0;
}

bool Process::exists() {
  if (pid_ == 0) return false;
  reap();
  const std::string status = proc_file(pid_, "status");
  // The file cannot be read either while we are out of descriptors.
  if (shows_end(status) || (status.empty() && ::kill(pid_, 0) != 0)) {
    reap();
    pid_ = 0;
  }
  return pid_ != 0;
}

bool Process::running() {
  const std::string status = proc_file(pid_, "status");
  if (!exists()) return false;  // afterwards, since one that has just been reaped shows no signal
  const std::string_view digits = field_in(status, "ShdPnd");
  std::uint64_t pending = 0;
  std::from_chars(digits.begin(), digits.end(), pending, 16);
  return (pending >> (SIGKILL - 1) & 1) == 0;
}

bool Process::paused() const {
  return pid_ != 0 && field_in(proc_file(pid_, "status"), "State").starts_with('T');
}

Result<> Process::end(std::span<Process> processes, int signal) {
  const auto gone = [](Process& process) { return !process.exists(); };
  for (const auto& [sent, patience] : {std::pair(signal, 5s), std::pair(SIGKILL, 60s)}) {
    for (Process& process : processes) {
      if (gone(process)) continue;
      ::kill(process.pid_, sent);
      ::kill(process.pid_, SIGCONT);
    }
    const auto deadline = std::chrono::steady_clock::now() + patience;
    while (!std::ranges::all_of(processes, gone) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(5ms);
    }
  }
  for (Process& process : processes) {
    if (!gone(process))
      return failure(fmt::format("process {} of {} will not end", process.pid_, process.folder_.string()));
    TW_TRY(process.check_no_stranger());
    std::error_code ignored;
    fs::remove(process.folder_ / "pid", ignored);
  }
  return {};
}

std::string Process::last_words() const {
  std::ifstream lines(log());
  std::string last;
  for (std::string line; std::getline(lines, line);) {
    if (!line.empty()) last = line;
  }
  return last.substr(0, 400);
}

std::vector<std::string> Process::inherited_environment() {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry; ++entry) entries.emplace_back(*entry);
  return entries;
}

fs::path own_program() { return fs::read_symlink("/proc/self/exe"); }

}  // namespace tidewright::deploy
