// The commands. Each add_* declares its options and, if it was the one chosen, sets the action.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.hpp"

namespace tidewright::cli {

using Action = std::function<Result<>()>;

// `act` runs after the whole command line has been parsed.
inline void when_chosen(CLI::App& command, Action& action, Action act) {
  command.callback([&action, act = std::move(act)] { action = act; });
}

void add_up(CLI::App& app, Action& action);
void add_down(CLI::App& app, Action& action);
void add_init(CLI::App& app, Action& action);
void add_begin(CLI::App& app, Action& action);
void add_move(CLI::App& app, Action& action);
void add_share(CLI::App& app, Action& action);
void add_node(CLI::App& app, Action& action);
void add_drain(CLI::App& app, Action& action);
void add_forget(CLI::App& app, Action& action);
void add_crashed(CLI::App& app, Action& action);
void add_fingerprint(CLI::App& app, Action& action);
void add_read(CLI::App& app, Action& action);
void add_scan(CLI::App& app, Action& action);
void add_verify(CLI::App& app, Action& action);
void add_reference(CLI::App& app, Action& action);
void add_describe(CLI::App& app, Action& action);
void add_headers(CLI::App& app, Action& action);
void add_run(CLI::App& app, Action& action);
void add_submit(CLI::App& app, Action& action);
void add_wait(CLI::App& app, Action& action);
void add_status(CLI::App& app, Action& action);
void add_cancel(CLI::App& app, Action& action);
void add_delete(CLI::App& app, Action& action);
void add_export(CLI::App& app, Action& action);
void add_backup(CLI::App& app, Action& action);
void add_restore(CLI::App& app, Action& action);
void add_plot(CLI::App& app, Action& action);

}  // namespace tidewright::cli
