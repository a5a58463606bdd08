#include "dataset/helper.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <poll.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <system_error>

#include "dataset/container.hpp"
#include "dataset/turns.hpp"

namespace tidewright::dataset::helper {
namespace {

constexpr char program_name[] = "tidewright-reader";
constexpr int parent_socket = 0;  // in a helper
constexpr int idle_ms_max = 10'000;
constexpr std::size_t idle_helpers_max = 48;
constexpr unsigned busy_helpers_max = 256;  // most of them wait for a store
constexpr int processor_seconds_max = 20;   // for one task
constexpr int silent_seconds_max = 120;     // it may have been stopped from outside
constexpr std::uint64_t frame_bytes_max = 2 * GiB;
constexpr int attempts_max = 4;

// A helper is `loading` code as it starts, and again when it first needs a library.
enum class Kind : std::uint64_t {
  task,
  range_wanted,
  range,
  answer,
  damage,
  library_missing,
  refusal,
  loading,
  loaded
};

struct Header {
  Kind kind;
  std::uint64_t number = 0;  // a task's place in the program, or an offset
  std::uint64_t bytes = 0;   // that follow, or that are wanted
};

bool send_all(int socket, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t sent = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0 && errno != EINTR) return false;
    if (sent > 0) bytes = bytes.subspan(sent);
  }
  return true;
}

bool receive_all(int socket, std::span<std::byte> to) {
  while (!to.empty()) {
    const ssize_t got = ::recv(socket, to.data(), to.size(), MSG_WAITALL);
    if (got == 0 || (got < 0 && errno != EINTR)) return false;
    if (got > 0) to = to.subspan(got);
  }
  return true;
}

bool send_frame(int socket, Kind kind, std::uint64_t number, ByteView body) {
  return send_all(socket, bytes_of(Header{kind, number, body.size()})) && send_all(socket, body);
}

bool receive_header(int socket, Header& header) {
  return receive_all(socket, std::as_writable_bytes(std::span(&header, 1)));
}

// Parent and helper are the same program, loaded at different addresses.
std::uintptr_t origin() { return reinterpret_cast<std::uintptr_t>(&origin); }

// A library that has met damage is not trusted with another file.
[[noreturn]] void give_up(Kind kind, std::string_view why) {
  send_frame(parent_socket, kind, 0, std::as_bytes(std::span(why)));
  ::_exit(0);
}

void limit_self() {
  ::closefrom(STDERR_FILENO + 1);  // posix_spawn cannot do it before glibc 2.34
  ::prctl(PR_SET_NAME, program_name);
  const rlimit no_core{0, 0}, memory{4 * GiB, 4 * GiB};
  ::setrlimit(RLIMIT_CORE, &no_core);
  // A sanitizer reserves terabytes.
  if (::dlsym(RTLD_DEFAULT, "__sanitizer_set_report_path") == nullptr) ::setrlimit(RLIMIT_DATA, &memory);
  // Fresh pages for each message would cost as much as decoding it.
  ::mallopt(M_MMAP_THRESHOLD, 32 * MiB);
  ::mallopt(M_TRIM_THRESHOLD, 64 * MiB);
}

// This is not left to main(), so that every program that reads winds can be its own helper.
[[gnu::constructor]] void serve_if_helper() {
  if (std::string_view(program_invocation_name) != program_name) return;
  limit_self();
  send_frame(parent_socket, Kind::loaded, 0, {});
  pollfd asked{parent_socket, POLLIN};
  for (Header header{}; ::poll(&asked, 1, idle_ms_max) > 0 && receive_header(parent_socket, header);) {
    Bytes request(header.bytes);
    if (!receive_all(parent_socket, request)) break;
    const itimerval limit{{}, {processor_seconds_max, 0}};
    ::setitimer(ITIMER_PROF, &limit, nullptr);
    try {
      const auto task = reinterpret_cast<Task>(origin() + header.number);
      if (!send_frame(parent_socket, Kind::answer, 0, task(request))) break;
    } catch (const std::exception& error) {
      give_up(Kind::damage, error.what());
    }
  }
  ::_exit(0);
}

class Process {
 public:
  static Result<std::unique_ptr<Process>> start();
  Process(pid_t id, int socket) : id_(id), socket_(socket) {}
  Process(const Process&) = delete;
  ~Process() { end(); }

  // While this holds, its death is no file's fault: an upgrade may be replacing its libraries.
  bool is_loading = true;

  int socket() const { return socket_; }
  bool has_ended() const {
    pollfd closed{socket_, POLLIN};
    return ::poll(&closed, 1, 0) > 0;
  }
  // Returns its status, as wait() gives it.
  int end() {
    int status = 0;
    if (id_ < 0) return status;
    ::kill(id_, SIGKILL);
    while (::waitpid(id_, &status, 0) < 0 && errno == EINTR) continue;
    ::close(socket_);
    id_ = -1;
    return status;
  }

 private:
  pid_t id_;
  int socket_;
};

Result<std::unique_ptr<Process>> Process::start() {
  const auto refused = [](int error) {
    return unavailable("no process can be started to read winds: " + std::generic_category().message(error));
  };
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) return refused(errno);
  const timeval patience{silent_seconds_max, 0};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    ::setsockopt(ends[0], SOL_SOCKET, option, &patience, sizeof patience);

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, ends[1], parent_socket);
  for (const int output : {1, 2})
    ::posix_spawn_file_actions_addopen(&files, output, "/dev/null", O_WRONLY, 0);
  posix_spawnattr_t signals;
  sigset_t none, all;
  ::sigemptyset(&none);
  ::sigfillset(&all);
  ::posix_spawnattr_init(&signals);
  ::posix_spawnattr_setsigmask(&signals, &none);
  ::posix_spawnattr_setsigdefault(&signals, &all);
  ::posix_spawnattr_setflags(&signals, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  std::vector<char*> environment;
  for (char** variable = environ; *variable != nullptr; ++variable)
    if (!std::string_view(*variable).starts_with("AWS_")) environment.push_back(*variable);
  environment.push_back(nullptr);
  char* const arguments[] = {const_cast<char*>(program_name), nullptr};

  pid_t id = 0;
  const int error = ::posix_spawn(&id, "/proc/self/exe", &files, &signals, arguments, environment.data());
  ::posix_spawnattr_destroy(&signals);
  ::posix_spawn_file_actions_destroy(&files);
  ::close(ends[1]);
  if (error == 0) return std::make_unique<Process>(id, ends[0]);
  ::close(ends[0]);
  return refused(error);
}

// Each keeps to one task, since what a library loads for one may take half a second and serve no other.
class IdleHelpers {
 public:
  Result<std::unique_ptr<Process>> take(Task task) {
    std::unique_lock lock(mutex_);
    // After a fork they are another process's.
    if (std::exchange(owner_, ::getpid()) != ::getpid())
      for (Idle& inherited : std::exchange(idle_, {})) static_cast<void>(inherited.process.release());
    while (!idle_.empty() && idle_.front().process->has_ended()) idle_.erase(idle_.begin());
    const auto latest = std::ranges::find(idle_.rbegin(), idle_.rend(), task, &Idle::task);
    if (latest == idle_.rend()) {
      lock.unlock();
      return Process::start();
    }
    std::unique_ptr<Process> process = std::move(latest->process);
    idle_.erase(latest.base() - 1);
    return process;
  }
  void give_back(Task task, std::unique_ptr<Process> process) {
    const std::lock_guard lock(mutex_);
    if (idle_.size() == idle_helpers_max) idle_.erase(idle_.begin());
    idle_.push_back({task, std::move(process)});
  }

 private:
  struct Idle {
    Task task;
    std::unique_ptr<Process> process;
  };

  std::mutex mutex_;
  pid_t owner_ = 0;
  std::vector<Idle> idle_;  // the latest last
};

// Nothing, if the helper is lost.
std::optional<Result<Bytes>> converse(Process& helper, Task task, ByteView request, const std::string& path,
                                      const ReadRange& read) {
  const int socket = helper.socket();
  if (!send_frame(socket, Kind::task, reinterpret_cast<std::uintptr_t>(task) - origin(), request)) return {};
  for (Header header{}; receive_header(socket, header);) {
    helper.is_loading = header.kind == Kind::loading;
    if (header.kind == Kind::loading || header.kind == Kind::loaded) continue;
    if (header.bytes > frame_bytes_max) return damaged(path, "a part of it is absurdly large");
    Bytes body(header.bytes);
    if (header.kind == Kind::range_wanted && read) {
      TW_TRY(read(header.number, body));
      if (!send_frame(socket, Kind::range, 0, body)) break;
      continue;
    }
    if (!receive_all(socket, body)) break;
    if (header.kind == Kind::answer) return body;
    const std::string why(reinterpret_cast<const char*>(body.data()), body.size());
    if (header.kind == Kind::library_missing)
      return unavailable(
          fmt::format("{} cannot be read: {}; install that library, or use the bundle", path, why));
    if (header.kind == Kind::refusal) return failure(fmt::format("{} cannot be read: {}", path, why));
    return damaged(path, why);
  }
  return std::nullopt;
}

bool is_crash(int status) {
  if (!WIFSIGNALED(status)) return WEXITSTATUS(status) != 0;
  const int signal = WTERMSIG(status);
  return signal == SIGSEGV || signal == SIGABRT || signal == SIGBUS || signal == SIGFPE || signal == SIGILL;
}

}  // namespace

Result<Bytes> run(Task task, ByteView request, const std::string& path, const ReadRange& read) {
  static IdleHelpers& idle = *new IdleHelpers;  // threads may still read while the program exits
  static Turns& turns = *new Turns(busy_helpers_max);
  const std::lock_guard turn(turns);
  for (int attempt = 0, crashes = 0; attempt < attempts_max; ++attempt) {
    // A helper that has been used may have been harmed by an earlier file.
    Result<std::unique_ptr<Process>> process = attempt == 0 ? idle.take(task) : Process::start();
    TW_TRY(process);
    if (std::optional<Result<Bytes>> answer = converse(**process, task, request, path, read)) {
      if (*answer) idle.give_back(task, std::move(*process));
      return std::move(*answer);
    }
    const int status = (*process)->end();
    if ((*process)->is_loading && is_crash(status))
      return unavailable(path + " cannot be read: the process that reads it cannot load its libraries");
    if (WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF) return damaged(path, "reading it never ends");
    if (is_crash(status) && ++crashes == 2) return damaged(path, "it crashes the library that reads it");
  }
  return unavailable(path + " cannot be read: the process that reads it keeps being killed");
}

void read_range(std::uint64_t offset, std::span<std::byte> to) {
  Header header{Kind::range_wanted, offset, to.size()};
  if (!send_all(parent_socket, bytes_of(header)) || !receive_header(parent_socket, header) ||
      !receive_all(parent_socket, to))
    ::_exit(0);
}

void refuse(std::string_view why_and_remedy) { give_up(Kind::refusal, why_and_remedy); }

void lack(std::string_view what) { give_up(Kind::library_missing, what); }

void* find_symbol(const char* library, const char* name) {
  void* loaded = ::dlopen(library, RTLD_LAZY | RTLD_LOCAL | RTLD_NOLOAD);
  if (loaded == nullptr) {
    send_frame(parent_socket, Kind::loading, 0, {});
    loaded = ::dlopen(library, RTLD_LAZY | RTLD_LOCAL);
    send_frame(parent_socket, Kind::loaded, 0, {});
  }
  if (void* symbol = loaded != nullptr ? ::dlsym(loaded, name) : nullptr) return symbol;
  give_up(Kind::library_missing, ::dlerror());
}

}  // namespace tidewright::dataset::helper
