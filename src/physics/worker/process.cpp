#include "physics/worker/process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>

#include "base/c_strings.hpp"
#include "base/wire.hpp"
#include "physics/worker/confinement.hpp"
#include "physics/worker/serve.hpp"

namespace tidewright::physics::worker {
namespace {

// Waiting is counted in ticks, so a pause of the owner does not count against the worker.
constexpr std::chrono::milliseconds tick{100};
constexpr double tick_s = std::chrono::duration<double>(tick).count();
constexpr int ticks_stopped_max = 10;
constexpr double seconds_after_fill_value_max = 0.2;  // the step will be undone, whatever it finds
constexpr std::size_t regions_max = 64;
constexpr std::size_t held_bytes_max = memory_bytes_max + 256 * MiB;  // with our own, and page tables
constexpr std::size_t last_printed_bytes_max = KiB;

// Any program that can start a worker can be one, tests too, with no help from its main().
[[gnu::constructor]] void serve_if_asked(int count, char** arguments) {
  if (count == 2 && arguments[1] == command) serve();
}

tl::unexpected<Loss> from_outside(std::string_view what) {
  return tl::unexpected(
      Loss{Loss::Kind::outside, unavailable(fmt::format("the physics' worker {}", what)).value()});
}

tl::unexpected<Loss> cannot_start(int error) {
  return from_outside(fmt::format("cannot be started: {}", std::strerror(error)));
}

// Of LD_LIBRARY_PATH, only the folders from which this program has loaded a library. A worker needs those to
// start, and could tell them from its own libraries' paths in any case.
std::string library_path_in_use(std::string_view path) {
  std::vector<std::string> loaded, kept;
  dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t, void* names) {
        static_cast<std::vector<std::string>*>(names)->emplace_back(library->dlpi_name);
        return 0;
      },
      &loaded);
  for (std::size_t at = 0, end = 0; at <= path.size(); at = end + 1) {
    end = std::min(path.find_first_of(":;", at), path.size());
    const std::string folder(path.substr(at, end - at));
    const std::string prefix = folder.substr(0, folder.find_last_not_of('/') + 1) + "/";
    const auto is_in_it = [&](const std::string& name) { return name.starts_with(prefix); };
    if (folder.find('$') != folder.npos || std::ranges::any_of(loaded, is_in_it)) kept.push_back(folder);
  }
  return fmt::format("{}", fmt::join(kept, ":"));
}

// A node's environment may hold secrets, such as a store's keys.
std::vector<std::string> environment_for(bool confined) {
  std::vector<std::string> kept;
  for (char** entry = environ; *entry && !confined; ++entry) kept.emplace_back(*entry);
  if (const char* path = std::getenv("LD_LIBRARY_PATH"); path && confined)
    kept.push_back("LD_LIBRARY_PATH=" + library_path_in_use(path));
  return kept;
}

// `files` become its descriptors from 1 up, and it closes any others. Returns an error number.
int spawn_self(pid_t& child, const std::array<int, files_end - 1>& files, bool confined) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  std::vector<Descriptor> copies;  // out of the way of the numbers that they are to have
  for (const int file : files) {
    const int copy = copies.emplace_back(fcntl(file, F_DUPFD_CLOEXEC, +files_end)).get();
    posix_spawn_file_actions_adddup2(&actions, copy, static_cast<int>(copies.size()));
  }
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);

  const std::vector<std::string> words = {"tidewright", std::string(command)};
  const std::vector<std::string> environment = environment_for(confined);
  const int error = std::ranges::count(copies, -1, &Descriptor::get) > 0
                        ? EMFILE
                        : posix_spawn(&child, "/proc/self/exe", &actions, &attributes,
                                      c_strings(words).data(), c_strings(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return error;
}

double processor_seconds(pid_t process) {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// As ps shows it: S if it sleeps, and T or t if it has been stopped.
char state_of(pid_t process) {
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", process)), line);
  const std::size_t name_end = line.rfind(") ");
  return name_end == line.npos ? '?' : line[name_end + 2];
}

// That it does not share, whether or not it can still write to it.
std::size_t bytes_held_by(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  std::size_t bytes = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("RssAnon:") || line.starts_with("VmSwap:") || line.starts_with("VmPTE:"))
      bytes += std::strtoull(&line[line.find(':') + 1], nullptr, 10) * KiB;
  }
  return bytes;
}

std::string last_line_of(std::string_view text) {
  if (text.ends_with('\n')) text.remove_suffix(1);
  return std::string(text.substr(text.rfind('\n') + 1).substr(0, 400));
}

}  // namespace

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

tl::unexpected<Loss> nonsense() {
  return verdict({.message = "the physics has damaged its worker's memory; look for a write past the end of "
                             "an array, or through a bad pointer"});
}

Served<std::unique_ptr<Process>> Process::spawn(const Setting& setting) {
  std::unique_ptr<Process> process(new Process(setting));
  int sockets[2], pipe_ends[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets) != 0) return cannot_start(errno);
  process->socket_ = Descriptor(sockets[0]);
  const Descriptor its_socket(sockets[1]);
  if (pipe2(pipe_ends, O_CLOEXEC) != 0) return cannot_start(errno);
  process->output_ = Descriptor(pipe_ends[0]);
  const Descriptor its_output(pipe_ends[1]);
  fcntl(pipe_ends[0], F_SETFL, O_NONBLOCK);
  process->desk_ = SharedMemory::create(sizeof(Desk), SharedMemory::Others::write);

  const std::array files = {its_output.get(), its_output.get(), its_socket.get(), process->desk_->file(),
                            setting.library};
  pid_t child = 0;
  if (const int error = spawn_self(child, files, setting.confined); error != 0) return cannot_start(error);
  process->pid_ = child;
  return process;
}

Process::~Process() { end(); }

// Returns its status, as wait() gives it.
int Process::end() {
  int status = SIGKILL;
  if (pid_ == 0) return status;
  kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0));
  pid_ = 0;
  take_printed();
  return status;
}

Location Process::share(const SharedMemory& memory, const void* bytes) {
  if (std::ranges::count(regions_, memory.id()) == 0) {
    regions_.push_back(memory.id());
    if (!send_notice(socket_.get(), {Notice::Kind::map, memory.size(), memory.id()}, memory.file()) &&
        pid_ != 0)
      kill(pid_, SIGKILL);  // which the next request finds
  }
  return {memory.id(), memory.offset_of(bytes)};
}

void Process::forget_regions_if_many() {
  if (regions_.size() < regions_max) return;
  for (const std::uint64_t region : std::exchange(regions_, {}))
    send_notice(socket_.get(), {.kind = Notice::Kind::unmap, .region = region});
}

Served<Answer> Process::ask(const Request& request) {
  const Bytes bytes = wire::encode(request);
  if (bytes.size() > desk().message.size()) return verdict({.message = "the job is too large for a worker"});
  std::memcpy(desk().message.data(), bytes.data(), bytes.size());
  if (!std::holds_alternative<Reply>(request))
    watch_ = {.calls = ~std::uint64_t{0}, .next_look = std::chrono::steady_clock::now() + tick};
  affinity_.follow_this_thread(pid_);
  if (!send_notice(socket_.get(), {.bytes = bytes.size()})) return tl::unexpected(loss_by_death());
  return await_answer();
}

Served<Answer> Process::await_answer() {
  for (;;) {
    std::array<pollfd, 3> files = {
        {{socket_.get(), POLLIN, 0}, {output_.get(), POLLIN, 0}, {setting_.interrupt, POLLIN, 0}}};
    const int ready = poll(files.data(), files.size(), tick.count());
    if (files[2].revents != 0) return verdict(unavailable("the job has stopped").value());
    if (files[1].revents & POLLIN)
      take_printed();
    else if (files[1].revents != 0)
      output_ = Descriptor();
    if (const auto now = std::chrono::steady_clock::now(); ready == 0 || now >= watch_.next_look) {
      watch_.next_look = now + tick;
      affinity_.release(pid_);
      TW_TRY(look(files[0].revents == 0));
    }
    if (holds_too_much())
      return tl::unexpected(
          blame(Loss::Kind::crash, "ran out of memory: it holds over 2 GiB; look for a leak"));
    if (files[0].revents == 0) continue;

    const std::optional<Notice> notice = receive_notice(socket_.get());
    if (!notice) return tl::unexpected(loss_by_death());
    if (notice->bytes > answer_bytes_max) return nonsense();
    std::optional<Answer> answer =
        wire::decode<Answer>(Bytes(desk().message.begin(), desk().message.begin() + notice->bytes));
    if (!answer) return nonsense();
    return std::move(*answer);
  }
}

// Its limit on data counts only what is writable and is no stack.
bool Process::holds_too_much() {
  const auto now = std::chrono::steady_clock::now();
  if (!setting_.confined || now < next_weighing_) return false;
  next_weighing_ = now + tick;
  return bytes_held_by(pid_) > held_bytes_max;
}

// An endless loop is judged by processor time, so neither a busy machine nor a slow brick can look like one.
Served<> Process::look(bool was_silent) {
  const char state = was_silent ? state_of(pid_) : '?';
  watch_.ticks_stopped = state == 'T' || state == 't' ? watch_.ticks_stopped + 1 : 0;
  if (watch_.ticks_stopped > ticks_stopped_max) return from_outside("has been paused");

  const Progress now = desk().progress;
  std::atomic_ref(desk().progress.looks).store(now.looks + 1, std::memory_order_relaxed);
  const double clock_s = processor_seconds(pid_);
  if (now.calls != watch_.calls || now.lane != watch_.lane) {
    watch_ = {.calls = now.calls, .lane = now.lane, .clock_s = clock_s, .next_look = watch_.next_look};
    return {};
  }
  if (now.function == Function::none) return {};  // no code of the user's has run yet
  watch_.ticks_asleep += state == 'S' ? 1 : 0;
  const double seconds_max = setting_.step_seconds_max;
  const bool spun =
      clock_s - watch_.clock_s > (now.met_fill_value() ? seconds_after_fill_value_max : seconds_max);
  if (!spun && watch_.ticks_asleep * tick_s <= 3 * seconds_max) return {};
  Loss loss =
      blame(spun ? Loss::Kind::spun : Loss::Kind::slept,
            fmt::format("seems to be in an endless loop: it timed out after physics.step_seconds_max, {} s",
                        seconds_max));
  loss.progress = now;  // it may have gone on since
  return tl::unexpected(std::move(loss));
}

void Process::take_printed() {
  std::array<char, 64 * KiB> text;  // all that a pipe holds
  const ssize_t size = read(output_.get(), text.data(), text.size());
  if (size <= 0) return;
  const std::string_view taken(text.data(), size);
  if (setting_.print) setting_.print(taken);
  last_printed_ += taken.substr(taken.size() - std::min(taken.size(), last_printed_bytes_max));
  last_printed_.erase(0, last_printed_.size() - std::min(last_printed_.size(), last_printed_bytes_max));
}

Loss Process::blame(Loss::Kind kind, std::string what) {
  end();
  return {kind, {.message = std::move(what)}, desk().progress};
}

// A confined worker cannot kill itself but by a fault, which it reports unless it is past doing so.
Loss Process::loss_by_death() {
  const int status = end();
  const Progress progress = desk().progress;
  std::string what(progress.last_words.data(),
                   strnlen(progress.last_words.data(), progress.last_words.size()));
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  constexpr std::array faults = {0, SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP, SIGSYS};
  if (progress.function == Function::none || (what.empty() && std::ranges::count(faults, signal) == 0))
    return from_outside(
               fmt::format("keeps being killed, perhaps for lack of memory. {}", last_line_of(last_printed_)))
        .value();

  if (what.empty()) {
    what = signal == 0 ? fmt::format("called exit() with {}", WEXITSTATUS(status))
                       : fmt::format("crashed with SIG{}", sigabbrev_np(signal));
  }
  if (signal == SIGSYS) what = "made a system call that a physics may not";
  // That is where a failed assert(), or the C library, says why.
  if (what.starts_with("aborted") && !last_printed_.empty())
    what += " after printing: " + last_line_of(last_printed_);
  return blame(Loss::Kind::crash, std::move(what));
}

}  // namespace tidewright::physics::worker
