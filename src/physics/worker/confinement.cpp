#include "physics/worker/confinement.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <charconv>
#include <csignal>
#include <fstream>

#include "physics/worker/protocol.hpp"

namespace tidewright::physics::worker {
namespace {

constexpr std::size_t stack_bytes = 8 * MiB;

// Signal handlers have no other way to these.
Progress* progress = nullptr;
int file_to_open = -1;

std::string_view attempt_of(int call) {
  switch (call) {
    case SYS_open:
    case SYS_openat:
    case SYS_openat2:
    case SYS_creat: return "tried to open a file; compile its contents in, or pass them as parameters";
    case SYS_socket:
    case SYS_socketpair: return "tried to use the network, which a physics may not";
    case SYS_clone:
    case SYS_clone3:
    case SYS_fork:
    case SYS_vfork:
    case SYS_execve:
    case SYS_execveat: return "tried to start a process or a thread, which a physics may not";
    case SYS_rt_sigaction:
      return "tried to start a process or a thread, or to handle a signal, which a physics may not";
    case SYS_kill:
    case SYS_tkill:
    case SYS_tgkill:
    case SYS_rt_sigqueueinfo: return "tried to send a signal, which a physics may not";
    default: return "";
  }
}

// A refused call is a fault, and not an error that the physics could pass over: `reference`, where the
// call works, would then give other results.
void on_refused_call(int call, std::span<greg_t> registers) {
  if (call == SYS_openat && file_to_open >= 0) {
    registers[REG_RAX] = std::exchange(file_to_open, -1);
    return;
  }
  if (!attempt_of(call).empty()) progress->give_up(attempt_of(call));
  char number[16];
  progress->give_up("made a system call that a physics may not: number ",
                    {number, std::to_chars(number, std::end(number), call).ptr});
}

void on_signal(int signal, siginfo_t* info, void* context) {
  const bool from_outside = info->si_code <= 0 && info->si_pid != getpid();
  if (from_outside) {
    progress->function = Function::none;  // which tells the owner that the physics is not to blame
    _exit(1);
  }
  switch (signal) {
    case SIGSYS:
      return on_refused_call(info->si_syscall, static_cast<ucontext_t*>(context)->uc_mcontext.gregs);
    case SIGABRT: progress->give_up("aborted (SIGABRT)");
    case SIGFPE: progress->give_up("crashed on dividing by zero (SIGFPE)");
    case SIGILL: progress->give_up("crashed with SIGILL: an index beyond its array, or another trap");
    case SIGSEGV:
      progress->give_up(
          "crashed with a segmentation fault (SIGSEGV): a bad pointer or index, or a stack overflow");
    default: progress->give_up("crashed with SIG", sigabbrev_np(signal));
  }
}

void limit(int resource, rlim_t most) {
  rlimit given{};
  getrlimit(resource, &given);
  most = std::min(most, given.rlim_max);
  const rlimit wanted{most, most};
  setrlimit(resource, &wanted);
}

enum class Size { mapped = 1, data = 6 };  // as columns of statm

std::size_t bytes_in_use(Size size) {
  std::size_t pages = 0;
  std::ifstream sizes("/proc/self/statm");
  for (int column = 0; column < static_cast<int>(size); ++column) sizes >> pages;
  return pages * sysconf(_SC_PAGESIZE);
}

// What the machine will still grant to all its processes together. Only strict overcommit sets a bound.
std::size_t bytes_left_to_commit() {
  constexpr int strict = 2;
  int mode = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> mode;
  if (mode != strict) return SIZE_MAX;
  std::size_t limit_kib = 0, used_kib = 0;
  std::ifstream sizes("/proc/meminfo");
  for (std::string word; sizes >> word;) {
    if (word == "CommitLimit:") sizes >> limit_kib;
    if (word == "Committed_AS:") sizes >> used_kib;
  }
  return (limit_kib - std::min(limit_kib, used_kib)) * KiB;
}

// A seccomp program. The first rule for a call decides.
class Filter {
 public:
  // The low 32 bits of an argument, under a mask, have this value.
  struct Condition {
    std::uint32_t argument, value, mask = ~0U;
  };

  void allow(std::uint32_t call, std::initializer_list<Condition> conditions = {}) {
    add(call, conditions, SECCOMP_RET_ALLOW);
  }
  void refuse(std::uint32_t call, Condition condition) { add(call, {condition}, SECCOMP_RET_TRAP); }
  void fail(std::uint32_t call, int error) { add(call, {}, SECCOMP_RET_ERRNO | error); }

  bool install() {
    code_.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP));
    const sock_fprog program{static_cast<unsigned short>(code_.size()), code_.data()};
    // Without the flag, older kernels slow the process down against a kind of speculation.
    return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
           syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) == 0;
  }

 private:
  static sock_filter load(std::size_t offset) {
    return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(offset));
  }
  static sock_filter unless_equal(std::uint32_t value, std::size_t skip) {
    return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, static_cast<std::uint8_t>(skip));
  }

  void add(std::uint32_t call, std::initializer_list<Condition> conditions, std::uint32_t verdict) {
    std::size_t left = 3 * conditions.size() + 1;
    code_.insert(code_.end(), {load(offsetof(seccomp_data, nr)), unless_equal(call, left)});
    for (const auto [argument, value, mask] : conditions) {
      left -= 3;
      code_.insert(code_.end(), {load(offsetof(seccomp_data, args) + sizeof(std::uint64_t) * argument),
                                 BPF_STMT(BPF_ALU | BPF_AND | BPF_K, mask), unless_equal(value, left)});
    }
    code_.push_back(BPF_STMT(BPF_RET | BPF_K, verdict));
  }

  // The calls of 32-bit code have other numbers.
  std::vector<sock_filter> code_ = {load(offsetof(seccomp_data, arch)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AUDIT_ARCH_X86_64, 1, 0),
                                    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP)};
};

}  // namespace

// Apart from its physics, a worker has no more than its owner.
bool is_memory_limited() {
  rlimit data{}, mapped{};
  getrlimit(RLIMIT_DATA, &data);
  getrlimit(RLIMIT_AS, &mapped);
  return data.rlim_max < bytes_in_use(Size::data) + memory_bytes_max ||
         mapped.rlim_cur < bytes_in_use(Size::mapped) + memory_bytes_max ||
         bytes_left_to_commit() < memory_bytes_max;
}

void report_faults_to(Progress& given) {
  progress = &given;
  static std::array<std::byte, 128 * KiB> handlers_stack;
  const stack_t stack{.ss_sp = handlers_stack.data(), .ss_size = handlers_stack.size()};
  sigaltstack(&stack, nullptr);
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP, SIGSYS})
    sigaction(signal, &action, nullptr);
  std::set_terminate(
      [] { progress->give_up(std::current_exception() ? describe_exception() : "called std::terminate()"); });

  limit(RLIMIT_CORE, 0);
  limit(RLIMIT_STACK, stack_bytes);
  limit(RLIMIT_DATA, bytes_in_use(Size::data) + memory_bytes_max);
  std::ofstream("/proc/self/oom_score_adj") << 1000;  // if the machine runs short, workers go before nodes
}

Result<> confine(int library) {
  Filter filter;
  for (const int call : {SYS_read, SYS_write, SYS_writev, SYS_close}) filter.refuse(call, {0, socket_file});
  // With the files that it has: its socket, its output, and memory.
  for (const int call :
       {SYS_recvmsg, SYS_read, SYS_pread64, SYS_write, SYS_writev, SYS_close, SYS_fstat, SYS_lseek})
    filter.allow(call);
  filter.allow(SYS_sendto, {{4, 0}, {5, 0}});  // to no other address
  filter.fail(SYS_ioctl, ENOTTY);
  filter.fail(SYS_dup, EMFILE);  // perror() tries it, and does without

  // RLIMIT_DATA does not count memory that is anonymous and shared, or that grows like a stack.
  filter.allow(SYS_mmap, {{3, 0, MAP_SHARED | MAP_GROWSDOWN | MAP_HUGETLB}});
  filter.allow(SYS_mmap, {{3, 0, MAP_ANONYMOUS | MAP_GROWSDOWN | MAP_HUGETLB}});
  for (const int call : {SYS_munmap, SYS_mremap, SYS_mprotect, SYS_brk}) filter.allow(call);
  for (const std::uint32_t advice : {MADV_DONTNEED, MADV_FREE, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_DONTDUMP})
    filter.allow(SYS_madvise, {{2, advice}});

  for (const int call :
       {SYS_futex,  SYS_sched_yield,   SYS_nanosleep,      SYS_clock_nanosleep, SYS_restart_syscall,
        SYS_pause,  SYS_clock_gettime, SYS_clock_getres,   SYS_gettimeofday,    SYS_time,
        SYS_times,  SYS_getrusage,     SYS_getrandom,      SYS_getpid,          SYS_getppid,
        SYS_gettid, SYS_sysinfo,       SYS_rt_sigprocmask, SYS_rt_sigreturn,    SYS_sigaltstack,
        SYS_exit,   SYS_exit_group})
    filter.allow(call);
  // A physics may hold back until some file exists. std::filesystem asks that by stat().
  for (const int call :
       {SYS_access, SYS_faccessat, SYS_faccessat2, SYS_stat, SYS_lstat, SYS_newfstatat, SYS_statx})
    filter.allow(call);
  // As abort() does. No other signal, since a worker that is killed or stopped is taken to be innocent.
  filter.allow(SYS_tgkill, {{0, static_cast<std::uint32_t>(getpid())}, {2, SIGABRT}});
#ifdef TIDEWRIGHT_SANITIZED
  filter.allow(SYS_pipe2);     // by which a sanitizer tests a pointer
  filter.allow(SYS_readlink);  // and names the libraries that are loaded
#endif

  file_to_open = library;
  if (filter.install()) return {};
  return unavailable(
      fmt::format("this kernel cannot confine a physics with seccomp: {}", std::strerror(errno)));
}

}  // namespace tidewright::physics::worker
