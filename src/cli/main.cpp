#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>

#include "base/heap.hpp"
#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "platform/real/files.hpp"

namespace {

void choose_heap(int argc, char** argv, char**) {
  if (argc > 1 && std::string_view(argv[1]) == "node") tidewright::use_jemalloc();
}
// Before any library's constructors, so that every block is freed where it came from.
[[gnu::used, gnu::section(".preinit_array")]] void (*const at_start)(int, char**, char**) = choose_heap;

// Declaring every command takes half a millisecond, so if one is named, only that one is declared.
void add_commands(CLI::App& app, tidewright::cli::Action& action, std::string_view named) {
  using namespace tidewright::cli;
  using Command = std::pair<std::string_view, void (*)(CLI::App&, Action&)>;
  constexpr Command commands[] = {{"run", add_run},
                                  {"up", add_up},
                                  {"down", add_down},
                                  {"init", add_init},
                                  {"begin", add_begin},
                                  {"move", add_move},
                                  {"node", add_node},
                                  {"read", add_read},
                                  {"scan", add_scan},
                                  {"verify", add_verify},
                                  {"reference", add_reference},
                                  {"submit", add_submit},
                                  {"wait", add_wait},
                                  {"status", add_status},
                                  {"cancel", add_cancel},
                                  {"delete", add_delete},
                                  {"export", add_export},
                                  {"backup", add_backup},
                                  {"restore", add_restore},
                                  {"plot", add_plot},
                                  {"share", add_share},
                                  {"drain", add_drain},
                                  {"forget", add_forget},
                                  {"describe", add_describe},
                                  {"headers", add_headers},
                                  {"crashed", add_crashed},
                                  {"fingerprint", add_fingerprint}};
  const bool known = std::ranges::count(commands, named, &Command::first) > 0;
  for (const auto& [name, add] : commands) {
    if (!known || name == named) add(app, action);
  }
  for (CLI::App* command : app.get_subcommands({}))
    if (command->get_name() != "crashed") read_values_as_typed(*command);  // which only a node calls
}

// The standard library reports a lack of memory or threads, and some troubles with paths, by throwing.
tidewright::Result<> carry_out(const tidewright::cli::Action& action) {
  try {
    TW_TRY(action());
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      return tidewright::failure("cannot write to standard output");
    return {};
  } catch (const tidewright::Error& error) {
    return tl::unexpected(error);
  } catch (const std::bad_alloc&) {
    return tidewright::failure("out of memory");
  } catch (const std::filesystem::filesystem_error& error) {
    const std::string text =
        "cannot use the path '" + error.path1().string() + "': " + error.code().message();
    return tidewright::platform::is_bad_path(error.code().value()) ? tidewright::bad_input(text)
                                                                   : tidewright::failure(text);
  } catch (const std::system_error& error) {
    return tidewright::unavailable(std::string(error.what()) + "; see the limits on threads and open files");
  }
}

// The Python package gives its process id, so that no command outlives a Python that was killed.
void end_with_caller() {
  const char* caller = std::getenv("TIDEWRIGHT_CALLER");
  if (!caller) return;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  const auto process = static_cast<pid_t>(std::strtol(caller, nullptr, 10));
  if (kill(process, 0) != 0 && errno == ESRCH) std::raise(SIGTERM);  // it has gone already
  unsetenv("TIDEWRIGHT_CALLER");
}

// Or the next files to be opened would take their numbers, and be printed into. Results that are printed to a
// closed standard output must still fail.
void fill_closed_descriptors() {
  for (const int number : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(number, F_GETFD) < 0) open("/dev/null", number == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

int run_program(int argc, char** argv) {
  using namespace tidewright;
  fill_closed_descriptors();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // a write beyond `ulimit -f` fails instead
  std::signal(SIGCHLD, SIG_DFL);  // if the caller ignored it, no child would tell how it ended
  end_with_caller();

  CLI::App app("Traces particles through wind fields too large for one machine.", "tidewright");
  app.set_version_flag("--version", TIDEWRIGHT_VERSION);
  app.require_subcommand(1);
  cli::Action action;
  add_commands(app, action, argc > 1 ? argv[1] : "");

  if (argc == 1) {
    std::fputs(app.help().c_str(), stderr);
    return 2;
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  const Result<> result = cli::check_output_is_no_argument(*app.get_subcommands().front()).and_then([&] {
    return carry_out(action);
  });
  if (result) return 0;
  std::fprintf(stderr, "tidewright: %s\n", result.error().message.c_str());
  return result.error().kind == Error::Kind::bad_input ? 2 : 1;
}

}  // namespace

// The Python package asks to be told the status, since a process that ignores SIGCHLD cannot learn it.
int main(int argc, char** argv) {
  const bool tells_status = std::getenv("TIDEWRIGHT_TELL_STATUS") != nullptr;
  unsetenv("TIDEWRIGHT_TELL_STATUS");
  const int status = run_program(argc, argv);
  if (tells_status) std::fprintf(stderr, "\ntidewright ends with %d\n", status);
  return status;
}
