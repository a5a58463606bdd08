#include <csignal>
#include <cstdio>
#include <filesystem>

#include "cli/commands.hpp"

namespace {

// The standard library reports a lack of memory, and some troubles with paths, by throwing.
tidewright::Result<> carry_out(const tidewright::cli::Action& action) {
  try {
    return action();
  } catch (const std::bad_alloc&) {
    return tidewright::failure("out of memory");
  } catch (const std::filesystem::filesystem_error& error) {
    return tidewright::bad_input("cannot use the path '" + error.path1().string() +
                                 "': " + error.code().message());
  }
}

}  // namespace

int main(int argc, char** argv) {
  using namespace tidewright;
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("Traces particles through wind fields too large for one machine.", "tidewright");
  app.set_version_flag("--version", TIDEWRIGHT_VERSION);
  app.require_subcommand(1);
  cli::Action action;
  cli::add_run(app, action);
  cli::add_cluster_commands(app, action);
  cli::add_read(app, action);
  cli::add_verify(app, action);
  cli::add_reference(app, action);
  cli::add_submit(app, action);
  cli::add_wait(app, action);
  cli::add_status(app, action);
  cli::add_cancel(app, action);
  cli::add_delete(app, action);
  cli::add_export(app, action);
  cli::add_plot(app, action);

  if (argc == 1) {
    std::fputs(app.help().c_str(), stderr);
    return 2;
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  const Result<> result = carry_out(action);
  if (result) return 0;
  std::fprintf(stderr, "tidewright: %s\n", result.error().message.c_str());
  return result.error().kind == Error::Kind::bad_input ? 2 : 1;
}
