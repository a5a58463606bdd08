#include "physics/compile/compiler.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <filesystem>
#include <fstream>
#include <optional>
#include <set>
#include <sstream>

#include "base/c_strings.hpp"
#include "base/threads.hpp"
#include "physics/compile/clang.hpp"
#include "physics/compile/forms.hpp"
#include "physics/compile/kit.hpp"
#include "physics/compile/sharing.hpp"
#include "physics/compile/tokens.hpp"
#include "platform/real/user_cache.hpp"

namespace tidewright::physics {
namespace {

namespace fs = std::filesystem;
using platform::hash_of;

std::vector<std::string> split(std::string_view text, const char* separator) {
  std::vector<std::string> parts;
  return boost::split(parts, text, boost::is_any_of(separator));
}

std::string read_file(const fs::path& path) {
  return (std::ostringstream() << std::ifstream(path, std::ios::binary).rdbuf()).str();
}

bool write_file(const fs::path& path, std::string_view contents) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  return (std::ofstream(path, std::ios::binary) << contents << std::flush).good();
}

constexpr int oldest_compiler = 11;

auto lack_of_compiler(const std::string& found) {
  return failure(fmt::format(
      "compiling a physics file needs g++ {} or later, and {}. Install one, or load its module, and put it "
      "first on PATH. On RHEL 8: `dnf install gcc-toolset-12-gcc-c++`, then `source "
      "/opt/rh/gcc-toolset-12/enable`. Physics in Python needs no compiler",
      oldest_compiler, found));
}

// The first of these that is on PATH.
std::optional<fs::path> find_program(const std::vector<std::string>& names) {
  const char* folders = std::getenv("PATH");
  for (const std::string& name : names) {
    for (const fs::path folder : split(folders ? folders : "/usr/bin", ":"))
      if (access((folder / name).c_str(), X_OK) == 0) return folder / name;
  }
  return std::nullopt;
}

constexpr char cannot_write[] = "cannot write to the temporary folder; free some space, or set TMPDIR";

constexpr std::string_view prelude = R"(
#if __GNUC__ < 11
#error this compiler is too old
#endif
template <class T> constexpr T tidewright_hidden(T x) {
  if (!__builtin_is_constant_evaluated()) asm("" : "+m"(x));
  return x;
}
// -fsanitize=bounds lets a reference to an array's end pass, and so std::array's operator[]. The library's own
// assertions would also forbid what works, such as &vector[size] and a normal distribution with no spread.
#include <bits/c++config.h>
#include <debug/assertions.h>
template <class T> constexpr bool tidewright_is_array = requires(T* t) { t->_M_elems; };
template <class T> constexpr void tidewright_check_index(const T* all, unsigned long index) {
  if (index >= all->size() + !tidewright_is_array<T>) __builtin_trap();
}
#undef __glibcxx_requires_subscript
#define __glibcxx_requires_subscript(index) ::tidewright_check_index(this, index)
#include <tidewright/detail/maths.hpp>
extern "C" {
TIDEWRIGHT_VECTORISED double exp(double) noexcept asm("tidewright_vector_exp");
TIDEWRIGHT_VECTORISED double exp2(double) noexcept asm("tidewright_vector_exp2");
TIDEWRIGHT_VECTORISED double log(double) noexcept asm("tidewright_vector_log");
TIDEWRIGHT_VECTORISED double sin(double) noexcept asm("tidewright_vector_sin");
TIDEWRIGHT_VECTORISED double cos(double) noexcept asm("tidewright_vector_cos");
TIDEWRIGHT_VECTORISED double pow(double, double) noexcept asm("tidewright_vector_pow");
}
)";
constexpr std::array vectorised_functions = {"exp", "exp2", "log", "sin", "cos", "pow"};

std::string with_prelude(const std::string& source, const fs::path& path) {
  return (std::ostringstream() << prelude << unequal_instructions() << "#line 1 " << path << '\n'
                               << source << '\n')
      .str();
}

std::vector<std::string> compiling_options() {
  std::vector<std::string> words =
      split("-std=c++20 -O2 " TIDEWRIGHT_SOUND_PASSES
            " -pipe -w -fmax-errors=3 -fdiagnostics-color=never "
            // A State or a batch's positions would be copied by `rep movs`, which is slow to start.
            "-mstringop-strategy=libcall "
            // So that a loop over a batch makes no calls.
            "--param=max-inline-insns-single=400 --param=max-inline-insns-auto=80 "
            // The same bits everywhere.
            "-march=x86-64 -ffp-contract=off -fno-math-errno "
            // A mistake must show itself as a fault, and not be optimised into something else.
            "-fno-finite-loops -fstack-clash-protection -fno-delete-null-pointer-checks "
            "-fsanitize=bounds-strict -fsanitize-undefined-trap-on-error "
            "-fPIC -fvisibility=hidden -fno-gnu-unique",
            " ");
  // The compiler would work out sin(1.0) itself, to other bits than the same call gives at run time.
  // <cmath> names the built-in form for floats and whole numbers, so that one gets a hidden argument.
  for (const std::string& function : split(kit::inexact_functions, " ")) {
    words.push_back("-fno-builtin-" + function);
    words.push_back(
        std::ranges::count(vectorised_functions, function) > 0
            ? fmt::format("-D__builtin_{0}(...)=(__builtin_is_constant_evaluated() ? "
                          "__builtin_{0}(__VA_ARGS__) : ::tidewright::detail::{0}(__VA_ARGS__))",
                          function)
            : fmt::format(
                  "-D__builtin_{0}(x,...)=__builtin_{0}(tidewright_hidden(x) __VA_OPT__(,) __VA_ARGS__)",
                  function));
  }
  return words;
}

// These follow the objects.
std::vector<std::string> linking_options() {
  return split(
      "-shared -s -Wl,--gc-sections,--build-id=none "
      // Without libm, any maths function that the kit lacks is an undefined symbol.
      "-nodefaultlibs -Wl,-z,defs -lstdc++ "
      // The static one comes first, or complex numbers would be divided as each node's own libgcc does it.
      "-lgcc -lgcc_s -lc",
      " ");
}

// A later g++ than ours may call on a later libstdc++ than the one that this program, and each node, has
// loaded.
bool needs_later_libstdcxx(const std::string& library) {
  for (const std::string_view family : {"GLIBCXX_3.", "CXXABI_1."}) {
    for (std::size_t at = library.find(family); at != library.npos; at = library.find(family, at + 1)) {
      const char* version = &library[at];  // each version is also a symbol, whose value is 0
      dlerror();
      if (!dlvsym(RTLD_DEFAULT, version, version) && dlerror()) return true;
    }
  }
  return false;
}

// g++ looks for a header here before it looks beside the user's file. So no header has the name of our copy
// of that file, and the folder lies deep in a private one: "../x.h" must not lead out to where anyone may
// write.
constexpr char copy_name[] = "tidewright-copy.cpp";
constexpr int scratch_depth = 64;

class ScratchFolder {
 public:
  ScratchFolder() {
    std::error_code ignored;
    std::string pattern = fs::temp_directory_path(ignored) / "tidewright-XXXXXX";
    if (!mkdtemp(pattern.data())) return;
    path_ = top_ = pattern;
    for (int i = 0; i < scratch_depth; ++i) path_ /= "_";
  }
  ~ScratchFolder() {
    std::error_code ignored;
    if (!top_.empty()) fs::remove_all(top_, ignored);
  }
  const fs::path& path() const { return path_; }

 private:
  fs::path top_, path_;
};

std::optional<pid_t> spawn(const std::vector<std::string>& command, const fs::path& log) {
  const std::vector<char*> words = c_strings(command);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  pid_t child = 0;
  const int status = posix_spawn(&child, words[0], &actions, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  return status == 0 ? std::optional(child) : std::nullopt;
}

bool succeeds(pid_t child) {
  int status = 0;
  return TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child && status == 0;
}

// The errors themselves, without the compiler's account of how it came to them.
std::string summary_of(const std::string& log, const std::string& scratch) {
  constexpr std::string_view assertion = "static assertion failed: ", undefined = "undefined reference to ";
  std::string summary;
  std::set<std::string> seen;
  const auto add = [&](const std::string& line) {
    if (seen.size() < 9 && seen.insert(line).second) summary += fmt::format("\n  {:.300}", line);
  };
  bool quoting = false;  // the lines of the file that an error points at
  for (const std::string& line : split(log, "\n")) {
    const bool ours = line.starts_with(scratch);
    if (const std::size_t at = line.find(assertion); ours && at != line.npos) {
      add(line.substr(at + assertion.size()));
      quoting = false;
    } else if (const std::size_t from = line.find(undefined); from != line.npos) {
      add(line.substr(from) + " (other libraries, and maths on long double, are not available)");
    } else if (line.find("error: ") != line.npos && !line.starts_with("collect2")) {
      add(boost::erase_all_copy(line, scratch + "/"));
      quoting = !ours;
    } else if (quoting && line.starts_with(' ') && line.find(" | ") != line.npos) {
      add(line);
    } else {
      quoting = false;
    }
  }
  return summary.empty() ? fmt::format("\n{:.1000}", boost::erase_all_copy(log, scratch + "/")) : summary;
}

bool write_kit(const fs::path& folder, std::string_view text) {
  bool written =
      !folder.empty() && write_file(folder / copy_name, text) &&
      write_file(folder / "exports",
                 fmt::format("{{ global: tidewright_physics*; {}*; local: *; }};", sharing_nothing));
  for (const kit::File& file : kit::files())
    written = written && write_file(folder / file.name, file.contents);
  return written;
}

// All that we bring to a compilation.
std::string recipe() {
  std::string all =
      fmt::format("{} {}", fmt::join(compiling_options(), " "), fmt::join(linking_options(), " "));
  all += fmt::format("{} {} {} {} {}", sharing_nothing, TIDEWRIGHT_VERSION, clang::source_from("", {}),
                     fmt::join(clang::front_end_options(), " "), fmt::join(clang::back_end_options(), " "));
  for (const Form& form : forms) all += form.options;
  for (const kit::File& file : kit::files()) all += hash_of(file.contents);
  return all;
}

// It is named after the preprocessor's output, so after every header too, wherever that was found.
std::optional<std::string> entry_for(const std::array<fs::path, 2>& compilers,
                                     const std::string& preprocessed) {
  const bool assembler_reads_files =
      preprocessed.find(".incbin") != preprocessed.npos || preprocessed.find(".include") != preprocessed.npos;
  if (assembler_reads_files) return std::nullopt;
  std::string all = recipe() + hash_of(preprocessed);
  std::error_code ignored;
  for (const fs::path& compiler : compilers) {
    all += fmt::format(" {} {}", fs::canonical(compiler, ignored).string(),
                       fs::last_write_time(compiler, ignored).time_since_epoch().count());
  }
  return hash_of(all);
}

Bytes bytes_in(std::string_view text) {
  const ByteView bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

struct Run {
  using Files = std::array<std::string, forms.size()>;

  fs::path compiler, clang;  // the second is empty if there is none
  std::string path;
  ScratchFolder scratch;
  std::array<pid_t, forms.size()> children{};  // the first also does all that is not compiling a form

  static std::string named(const char* file, std::size_t form) {
    return form == 0 ? file : fmt::format("{}-{}", form, file);
  }

  // What the compiler says is left in the folder, as log.
  Result<> start(const std::vector<std::string>& arguments, std::size_t form = 0) {
    const fs::path& folder = scratch.path();
    std::vector<std::string> command = {compiler, "-I", folder, "-iquote", fs::absolute(path).parent_path()};
    std::ranges::copy(compiling_options(), std::back_inserter(command));
    std::ranges::copy(arguments, std::back_inserter(command));
    const std::optional<pid_t> started = spawn(command, folder / named("log", form));
    if (!started) return failure(fmt::format("cannot start {}; check that it runs", compiler.string()));
    children[form] = *started;
    return {};
  }

  Result<> finish() const {
    if (succeeds(children[0])) return {};
    return bad_input(fmt::format("{} does not compile; correct this:{}", path,
                                 summary_of(read_file(scratch.path() / "log"), scratch.path())));
  }

  Result<std::string> take(const char* output) const {
    TW_TRY(finish());
    std::string contents = read_file(scratch.path() / output);
    if (contents.empty())
      return unavailable("cannot read what the compiler wrote; see `ulimit -n` and TMPDIR");
    return contents;
  }

  // Without the name of the folder, which differs each time.
  Result<std::string> preprocess() {
    const fs::path& folder = scratch.path();
    TW_TRY(start({folder / copy_name, "-E", "-o", folder / "physics.ii"}));
    Result<std::string> text = take("physics.ii");
    if (text) return boost::erase_all_copy(*text, folder.string());
    TW_TRY(check_version());
    return text;
  }

  // Asked only after a failure, which an old compiler is sure to have: see the prelude.
  Result<> check_version() const {
    const fs::path answer = scratch.path() / "version";
    const std::optional<pid_t> asked = spawn({compiler, "-dumpversion"}, answer);
    int version = 0;
    if (asked && succeeds(*asked) && std::ifstream(answer) >> version && version < oldest_compiler)
      return lack_of_compiler(fmt::format("{} is version {}", compiler.string(), version));
    return {};
  }

  // Runs g++ for each form that is given arguments, all at once, and gives the files that it makes. Only the
  // first must succeed. Any other is a short cut: see unequal_instructions().
  Result<Files> make(const char* file, const auto& arguments_for) {
    for (std::size_t form = 0; form < forms.size(); ++form) {
      std::vector<std::string> arguments = arguments_for(form);
      if (arguments.empty()) continue;
      arguments.insert(arguments.end(), {"-o", scratch.path() / named(file, form)});
      if (const Result<> started = start(arguments, form); form == 0) TW_TRY(started);
    }
    Files files;
    for (std::size_t form = 1; form < forms.size(); ++form) {
      if (const pid_t child = std::exchange(children[form], 0); child != 0 && succeeds(child))
        files[form] = read_file(scratch.path() / named(file, form));
    }
    return take(file).map([&](std::string first) {
      files[0] = std::move(first);
      return files;
    });
  }

  // The headers are not read again: one may have been saved since, and no form may see other macros than the
  // rest.
  Result<Files> compile(const std::function<bool()>& needs_wide_forms) {
    const fs::path plain = scratch.path() / "physics.ii", wide = scratch.path() / "wide.ii";
    if (!write_file(wide, with_arcs_in_line(read_file(plain)))) return failure(cannot_write);
    return make("physics.o", [&](std::size_t form) -> std::vector<std::string> {
      if (form > 0 && !needs_wide_forms()) return {};
      std::vector<std::string> arguments = {"-c", form > 0 ? wide : plain};
      if (form > 0) std::ranges::copy(split(forms[form].options, " "), std::back_inserter(arguments));
      return arguments;
    });
  }

  // What it prints is left in the folder, as `log`.
  std::optional<pid_t> start_clang(std::vector<std::string> command,
                                   const std::vector<std::string>& arguments, const std::string& log) const {
    command.insert(command.begin(), clang);
    command.insert(command.end(), arguments.begin(), arguments.end());
    return spawn(command, scratch.path() / log);
  }

  // What clang is to compile: our headers, and the step's tokens as g++ reads them. A macro or another header
  // that comes first would change the text of ours, and so is noticed.
  Result<std::string> source_for_clang(const std::string& preprocessed) {
    const fs::path &folder = scratch.path(), empty = folder / "empty.cpp";
    if (!write_file(empty, with_prelude(clang::empty_physics, "empty.cpp"))) return failure(cannot_write);
    TW_TRY(start({empty, "-E", "-o", folder / "empty.ii"}, 1));
    if (!succeeds(std::exchange(children[1], 0)))
      return failure("clang has been tested only beside g++ 12.2");
    const std::string headers = read_file(folder / "empty.ii");
    const std::optional<std::string_view> own = text_after(headers, preprocessed);
    if (!own) return failure("clang takes only simple files, which begin with tidewright/physics.hpp");
    return parse_simple_step(*own).map(
        [&](const SimpleStep& step) { return clang::source_from(headers, step); });
  }

  // Makes steps.o for each wide form, or else says why not.
  std::optional<std::string> compile_steps(const std::string& preprocessed) {
    const fs::path &folder = scratch.path(), source = folder / "steps.cpp";
    const Result<std::string> text = source_for_clang(preprocessed);
    if (!text) return text.error().message;
    if (!write_file(source, *text)) return cannot_write;
    const auto all_succeed = [](const auto& started) {
      return std::ranges::count_if(started, [](auto child) { return !child || !succeeds(*child); }) == 0;
    };
    if (!all_succeed(std::array{start_clang(
            clang::front_end_options(),
            {source, "-S", "-emit-llvm", "-Xclang", "-disable-llvm-passes", "-o", folder / "steps.ll"},
            "clang-log")}))
      return fmt::format("{} cannot read it:{}", clang.string(),
                         summary_of(read_file(folder / "clang-log"), folder));
    const std::string ir = read_file(folder / "steps.ll");
    bool is_sound = true;
    for (std::size_t form = 1; form < forms.size(); ++form)
      is_sound &= write_file(folder / named("steps.ll", form), clang::ir_for(forms[form], ir));
    const auto run_back_end = [&](const char* from, const char* to, const char* options) {
      std::vector<std::optional<pid_t>> started;
      for (std::size_t form = 1; form < forms.size(); ++form) {
        std::vector<std::string> arguments = split(fmt::format("{} {}", forms[form].options, options), " ");
        arguments.insert(arguments.end(), {folder / named(from, form), "-o", folder / named(to, form)});
        started.push_back(start_clang(clang::back_end_options(), arguments, named("clang-log", form)));
      }
      return all_succeed(started);
    };
    // The vectoriser runs after the inliner, so only a second run inlines the masked forms that it has
    // chosen.
    if (is_sound && run_back_end("steps.ll", "steps.bc", "-c -emit-llvm") &&
        run_back_end("steps.bc", "steps.o", "-c -fno-vectorize -fno-slp-vectorize -fno-unroll-loops"))
      return std::nullopt;
    return "clang cannot compile it:" +
           summary_of(read_file(folder / named("clang-log", forms.size() - 1)), folder);
  }

  // With clang's steps, each wide form has the first form's object too.
  Result<Files> link(const Files& objects, bool with_steps, bool with_own_libstdcxx) {
    const fs::path& folder = scratch.path();
    const auto arguments_for = [&](std::size_t form) -> std::vector<std::string> {
      const std::size_t own = with_steps ? 0 : form;
      if (objects[own].empty()) return {};
      std::vector<std::string> arguments = {folder / named("physics.o", own), folder / "formulas.o",
                                            folder / "maths.o", "-Wl,--version-script", folder / "exports"};
      if (own != form) arguments.emplace_back(folder / named("steps.o", form));
      if (shares_nothing(objects[own]))
        arguments.push_back(fmt::format("-Wl,--defsym={}=1", sharing_nothing));
      if (with_own_libstdcxx) arguments.emplace_back("-l:libstdc++.a");
      std::ranges::copy(linking_options(), std::back_inserter(arguments));
      // For libstdc++ alone: the link before this one has shown that the physics needs none of it.
      if (with_own_libstdcxx) arguments.emplace_back("-lm");
      return arguments;
    };
    return make("physics.so", arguments_for);
  }

  // `obstacle` says why the step is left to g++, if that is known already.
  Result<std::string> make_library(const std::string& preprocessed, std::optional<std::string> obstacle) {
    bool has_tried = obstacle.has_value();
    // Clang works while g++ makes the first form.
    const Result<Files> objects = compile([&] {
      if (!std::exchange(has_tried, true)) obstacle = compile_steps(preprocessed);
      return obstacle.has_value();
    });
    TW_TRY(objects);
    Result<Files> libraries = link(*objects, !obstacle, false);
    TW_TRY(libraries);
    if (!obstacle && std::ranges::count(*libraries, "") > 0)
      return make_library(preprocessed, "clang's code for it cannot be linked");
    if (needs_later_libstdcxx(joined(*libraries))) libraries = link(*objects, !obstacle, true);
    return libraries.map([&](const Files& all) { return joined(all) + obstacle.value_or(""); });
  }
};

Result<Bytes> compile_with(std::string_view macros, const std::string& source, const std::string& path) {
  const std::optional<fs::path> compiler = find_program({"g++"});
  if (!compiler) return lack_of_compiler("there is none on PATH");
  Run run{*compiler, find_program({"clang++-19", "clang++"}).value_or(""), path};
  const std::string text = std::string(macros) + with_prelude(source, path);
  if (!write_kit(run.scratch.path(), text)) return failure(cannot_write);
  const Result<std::string> preprocessed = run.preprocess();
  TW_TRY(preprocessed);
  const std::optional<std::string> entry = entry_for({run.compiler, run.clang}, *preprocessed);
  if (const std::optional<std::string> library = entry ? platform::recall_for_user(*entry) : std::nullopt;
      library && !needs_later_libstdcxx(*library))
    return bytes_in(*library);
  const Result<std::string> library =
      run.make_library(*preprocessed, run.clang.empty() ? std::optional(clang::lack) : std::nullopt);
  if (library && entry) platform::keep_for_user(*entry, *library);
  return library.map(bytes_in);
}

Result<Bytes> compile(const std::string& source, const std::string& path) {
  Result<Bytes> library = compile_with("", source, path);
  if (library || library.error().message.find("tidewright/detail/members.hpp") == std::string::npos)
    return library;
  return compile_with("#define TIDEWRIGHT_OPAQUE_STATE\n", source, path);
}

}  // namespace

Compilation::Compilation(const std::string& source, const std::string& path)
    : library_(try_async([=] { return compile(source, path); })) {}

// Even if the job was refused meanwhile: the next try will find the library made.
Compilation::~Compilation() { library_.wait(); }

const Result<Bytes>& Compilation::library() { return library_.get(); }

}  // namespace tidewright::physics
