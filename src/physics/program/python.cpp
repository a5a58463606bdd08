#include "physics/program/python.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/c_strings.hpp"
#include "base/own_files.hpp"
#include "physics/program/program.hpp"

namespace tidewright::physics::program {
namespace {

namespace fs = std::filesystem;
using Words = std::vector<std::string>;

// Nothing, if it could not start or was killed. What it prints goes to standard error.
std::optional<int> exit_code_of(const Words& command, bool quietly = false) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  if (quietly) posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  pid_t child = 0;
  const int error =
      posix_spawnp(&child, command[0].c_str(), &actions, nullptr, c_strings(command).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return std::nullopt;
  int status = 0;
  while (waitpid(child, &status, 0) < 0) {
    if (errno != EINTR) return std::nullopt;
  }
  return WIFEXITED(status) ? std::optional(WEXITSTATUS(status)) : std::nullopt;
}

// A file in memory, which a child inherits.
class Handover {
 public:
  Handover() = default;
  Handover(const Handover&) = delete;
  ~Handover() { close(file_); }
  std::string path() const { return fmt::format("/proc/self/fd/{}", file_); }

 private:
  int file_ = memfd_create("python", 0);
};

Result<std::string> compiled(const job::Physics& physics) {
  nlohmann::json given = nlohmann::json::object();
  for (const auto& parameter : physics.parameters)
    std::visit([&](const auto& value) { given[parameter.first] = value; }, parameter.second);
  return compiled_by("tidewright.language", physics.path, given.dump());
}

}  // namespace

Result<std::string> compiled_by(std::string_view module, const std::string& path, const std::string& given) {
  Result<Words> command = python_command(module, "numpy");
  TW_TRY(command);
  setenv("OPENBLAS_NUM_THREADS", "1", 0);  // or importing numpy sets a thread spinning on every core
  const Handover parameters, answer;
  std::ofstream(parameters.path()) << given;
  command->insert(command->end(), {path, parameters.path(), answer.path()});
  const std::optional<int> code = exit_code_of(*command);
  std::string text = (std::ostringstream() << std::ifstream(answer.path()).rdbuf()).str();
  if (code == 0 && !text.empty()) return text;
  if (code == 2 && !text.empty()) return bad_input("\n" + text);
  return failure(fmt::format("{} ended without compiling it", command->front()));
}

Result<Words> python_command(std::string_view module, std::string_view needs) {
  std::error_code ignored;
  const fs::path program = fs::read_symlink("/proc/self/exe", ignored);
  std::string search_path = own_file("../share/tidewright/python").value_or("");
  const char* more = std::getenv("PYTHONPATH");
  std::istringstream folders(more ? more : "");
  for (std::string folder; std::getline(folders, folder, ':');) {
    // An empty one would be the current folder.
    if (!folder.empty()) search_path += (search_path.empty() ? "" : ":") + folder;
  }
  setenv("PYTHONPATH", search_path.c_str(), 1);
  setenv("TIDEWRIGHT_BIN", program.c_str(), 1);

  // Importing them would take seconds; finding them does not.
  const std::string test = fmt::format(
      "import importlib.util as u, sys; sys.exit(sys.version_info < (3, 11) or not all(map(u.find_spec, "
      "'{}'.split())))",
      needs);
  const char* chosen = std::getenv("TIDEWRIGHT_PYTHON");
  Words pythons = chosen ? Words{chosen} : Words{"python3", "/usr/bin/python3"};
  if (const auto built = own_file("../venv/bin/python"); built && !chosen) pythons.push_back(*built);
  for (const std::string& python : pythons) {
    // -P: nothing is imported from the current folder, where anyone may have put it. An old Python objects.
    if (exit_code_of({python, "-P", "-c", test}, true) == 0)
      return Words{python, "-P", "-m", std::string(module)};
  }
  return failure(fmt::format(
      "this needs Python 3.11 or later, with {}; run `pip install ./python` in Tidewright's source, or set "
      "TIDEWRIGHT_PYTHON to an interpreter where that was done",
      needs));
}

bool is_python(const job::Physics& physics) {
  return physics.file().ends_with(".py") || physics.path.ends_with(".json");
}

Result<> compile_python(job::Physics& physics) {
  if (physics.file().ends_with(".py")) {
    Result<std::string> text = compiled(physics);
    TW_TRY(text);
    std::istringstream lines(*text);
    field::Decision step{.subject = "the step"};
    for (std::string* line : {&step.choice, &step.evidence, &physics.program}) std::getline(lines, *line);
    field::add(physics.decisions, std::move(step));
  } else {
    physics.program = std::exchange(physics.source, {});
  }
  return check(physics.program).map([&](const Program& program) {
    physics.keywords = program.keywords;
    physics.keyword_units = program.units;
    physics.methods = methods_in_doubt(program);
    if (physics.source.empty()) physics.source = program.source;
  });
}

}  // namespace tidewright::physics::program
