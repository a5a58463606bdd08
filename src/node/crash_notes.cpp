#include "node/crash_notes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>

#include "base/at_work.hpp"
#include "base/c_strings.hpp"
#include "base/threads.hpp"
#include "control/status.hpp"
#include "platform/real/files.hpp"

namespace tidewright::node {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t notes_max = 16;
constexpr std::string_view repair_mark = " repair";
constexpr std::array crash_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT};
constexpr std::array harmless_signals{SIGCHLD, SIGCONT, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};

// All that the handler needs is made beforehand, since the heap may be what is broken.
struct Preparations {
  pid_t node = 0;
  platform::Descriptor folder;
  std::vector<std::string> messenger;
  std::vector<char*> arguments;
  std::array<char, 32> job{}, signal{}, note{};
  std::atomic<pid_t> writer = 0;              // a thread
  std::array<sighandler_t, NSIG> handlers{};  // that on_ending_signal() has replaced
};
Preparations* prepared = nullptr;

bool is_own_fault(int signal, const siginfo_t& cause) {
  if (signal == SIGBUS && (cause.si_code == BUS_MCEERR_AR || cause.si_code == BUS_MCEERR_AO)) return false;
  const bool from_kernel = cause.si_code > 0;
  return from_kernel || (cause.si_code == SI_TKILL && cause.si_pid == prepared->node);
}

void write_text(int fd, std::string_view text) { platform::write_all(fd, std::as_bytes(std::span(text))); }

// A log whose reader has stalled must not keep the node from ending.
void say_last_words(std::string_view line) {
  constexpr int patience_ms = 200;
  pollfd log{.fd = STDERR_FILENO, .events = POLLOUT, .revents = 0};
  if (::poll(&log, 1, patience_ms) == 1 && log.revents == POLLOUT) write_text(log.fd, line);
}

void leave_note(JobId job, int signal) {
  Preparations& own = *prepared;
  fmt::format_to(own.job.data(), "{:016x}", job);
  fmt::format_to(own.signal.data(), "SIG{}{}", ::sigabbrev_np(signal),
                 AtWork::is_repair(job) ? repair_mark : "");
  fmt::format_to(own.note.data(), "{:016x}.crash", job);
  const int note = ::openat(own.folder.get(), own.note.data(),
                            O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600);
  write_text(note, own.signal.data());
  timespec now{};  // a file server would stamp it by its own clock
  ::clock_gettime(CLOCK_REALTIME, &now);
  ::futimens(note, std::array{now, now}.data());
  std::array<char, 128> line{};
  fmt::format_to(line.data(), "tidewright: SIG{} while working for job {}\n", ::sigabbrev_np(signal),
                 own.job.data());
  say_last_words(line.data());
  if (::_Fork() != 0) return;
  ::closefrom(STDERR_FILENO + 1);
  ::execv("/proc/self/exe", own.arguments.data());  // its path may lead to another version by now
  ::_exit(1);
}

void name_signal(int signal, const siginfo_t& cause) {
  if (::getpid() != prepared->node) return;
  std::array<char, 128> line{};
  const char* name = ::sigabbrev_np(signal);
  char* end = name ? fmt::format_to(line.data(), "tidewright: SIG{}", name)
                   : fmt::format_to(line.data(), "tidewright: signal {}", signal);
  if (cause.si_code <= 0)
    fmt::format_to(end, " from process {}\n", cause.si_pid);
  else if (std::ranges::count(crash_signals, signal) > 0)
    fmt::format_to(end, " at {}\n", cause.si_addr);
  else
    fmt::format_to(end, " from the kernel\n");
  say_last_words(line.data());
}

void on_ending_signal(int signal, siginfo_t* cause, void* /*context*/) {
  const int error = errno;
  name_signal(signal, *cause);
  errno = error;
  if (const sighandler_t handler = prepared->handlers[signal]; handler != SIG_DFL) return handler(signal);
  ::signal(signal, SIG_DFL);
  ::raise(signal);
}

void on_fatal_signal(int signal, siginfo_t* cause, void* /*context*/) {
  const std::optional<JobId> job = AtWork::job();
  if (job && ::getpid() == prepared->node && is_own_fault(signal, *cause)) {
    pid_t writer = 0;
    if (prepared->writer.compare_exchange_strong(writer, ::gettid())) {
      leave_note(*job, signal);
    } else if (writer != ::gettid()) {
      ::sleep(2);  // the other thread ends the process once its note is written
    }
  } else {
    name_signal(signal, *cause);
  }
  ::signal(signal, SIG_DFL);
  ::raise(signal);
}

}  // namespace

job::Crash crash_in(std::string_view note, JobId job, const std::string& address) {
  return {.job = job,
          .address = address,
          .signal = std::string(note.substr(0, note.find(' ')).substr(0, 16)),
          .in_repair = note.ends_with(repair_mark)};
}

std::vector<job::Crash> read_crash_notes(const fs::path& data, const std::string& address) {
  std::vector<job::Crash> crashes;
  std::error_code error;
  for (fs::directory_iterator at(data, error), end; !error && at != end; at.increment(error)) {
    const auto job = control::parse_job_id(at->path().stem().string());
    struct stat status {};
    if (at->path().extension() != ".crash" || !job || ::stat(at->path().c_str(), &status) != 0) continue;
    crashes.push_back(crash_in(platform::read_text(at->path()).value_or(""), *job, address));
    crashes.back().at = static_cast<double>(status.st_mtime - std::time(nullptr));
  }
  std::ranges::sort(crashes, std::greater(), &job::Crash::at);
  for (; crashes.size() > notes_max; crashes.pop_back()) {
    fs::remove(data / (control::job_id_text(crashes.back().job) + ".crash"), error);
  }
  return crashes;
}

void keep_crash_notes(const fs::path& data, std::vector<std::string> messenger) {
  static Preparations own;
  own.node = ::getpid();
  own.folder = platform::Descriptor(::open(data.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  own.messenger = std::move(messenger);
  own.arguments = c_strings(own.messenger);
  own.arguments.insert(own.arguments.end() - 1, {own.job.data(), own.signal.data()});
  prepared = &own;
  keep_signal_stack();

  struct sigaction action {};
  action.sa_sigaction = on_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : crash_signals) ::sigaction(signal, &action, nullptr);
  name_ending_signals();
}

void name_ending_signals() {
  if (!prepared) return;
  struct sigaction action {};
  action.sa_sigaction = on_ending_signal;
  action.sa_flags = SA_SIGINFO;
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction before {};
    if (std::ranges::count(harmless_signals, signal) > 0 || ::sigaction(signal, nullptr, &before) != 0)
      continue;
    if ((before.sa_flags & SA_SIGINFO) != 0 || before.sa_handler == SIG_IGN) continue;
    prepared->handlers[signal] = before.sa_handler;
    ::sigaction(signal, &action, nullptr);
  }
}

}  // namespace tidewright::node
