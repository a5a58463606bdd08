#include "cli/commands.hpp"
#include "physics/compiler.hpp"

namespace tidewright::cli {

void add_precompile(CLI::App& app, Action& action) {
  CLI::App& command = *app.add_subcommand("precompile", "Make physics compile sooner, after g++ has changed");
  command.footer("`make` does this itself.\n\nExample:\n  tidewright precompile");
  when_chosen(command, action, physics::precompile_header);
}

}  // namespace tidewright::cli
