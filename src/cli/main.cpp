#include <csignal>
#include <cstdio>

#include "cli/commands.hpp"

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
  const Result<> result = action();
  if (result) return 0;
  std::fprintf(stderr, "tidewright: %s\n", result.error().message.c_str());
  return result.error().kind == Error::Kind::bad_input ? 2 : 1;
}
