#include "job/inputs.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cstring>
#include <set>

#include "dataset/excerpt.hpp"
#include "dataset/paths.hpp"
#include "job/section.hpp"
#include "platform/real/objects/buckets.hpp"
#include "platform/real/objects/disk_calls.hpp"
#include "platform/real/objects/objects.hpp"
#include "platform/real/objects/patterns.hpp"
#include "platform/url.hpp"

namespace tidewright::job {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds patience{2}, patience_if_alike{20};
constexpr std::size_t hung_folders_max = 3;

std::vector<platform::Object> all_inputs_of(const Job& job) {
  std::vector<platform::Object> inputs = {{.path = job.physics.file()}};
  for (const std::string& path : job.inputs) {
    // Versions before 0.17.0 stored a URL with the job's folder before it.
    const std::size_t url = std::min(path.find("/s3://"), path.find("/gs://"));
    inputs.push_back({.path = url == path.npos ? path : path.substr(url + 1)});
    if (path.starts_with("file://")) {
      const std::string rest = platform::Url(path).rest;
      inputs.push_back({.path = platform::percent_decoded(rest.substr(0, rest.find_first_of("?#")))});
    }
  }
  const auto add = [&](const field::File& file) {
    inputs.push_back(file.object);
    std::ranges::copy(file.joined, std::back_inserter(inputs));
  };
  std::ranges::for_each(job.field.files.files, add);
  if (const std::optional<field::Mesh>& mesh = job.field.mesh) {
    for (const field::MeshArray& array : mesh->source.arrays) add(array.file);
    if (mesh->source.mask) add(mesh->source.mask->file);
  }
  return inputs;
}

// Any other error says nothing of whether the file is there.
bool means_absent(std::error_code error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory ||
         error == std::errc::filename_too_long;
}

bool may_exist(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error) || (error && !means_absent(error));
}

// Whether a path, or a pattern of paths, names `place` or something under it.
bool may_lie_in(const std::string& pattern, const std::string& place) {
  for (std::size_t end = 0; end != pattern.npos;) {
    end = pattern.find('/', end + 1);
    const std::string start = pattern.substr(0, end);
    if (start == place || ::fnmatch(start.c_str(), place.c_str(), FNM_PATHNAME) == 0) return true;
  }
  return false;
}

// Whether a web URL may lead to that object, by either way of addressing a bucket.
bool may_lead_to(const std::string& web_url, const std::string& object_url) {
  if (!boost::istarts_with(web_url, "http")) return false;
  const platform::Url web(web_url);
  // The job does not keep a URL whose "@" might have ended a password.
  if (web.host == "...") return object_url.find('@') != object_url.npos;
  const std::string path = platform::percent_decoded(web.rest),
                    place = object_url.substr(std::strlen("s3://"));
  const std::size_t slash = place.find('/');
  return may_lie_in(path, "/" + place) ||
         (web.host.starts_with(place.substr(0, slash) + ".") && may_lie_in(path, place.substr(slash)));
}

// Whether an input may be that object, or lie under it. A "#" or "?" may be part of a name, a wildcard, or
// the start of options such as netCDF's "#mode=bytes", so each reading counts.
bool may_name(const std::string& input, const std::string& object_url) {
  const auto match = [&](const std::string& url) -> Result<std::vector<std::string>> {
    for (const std::size_t end : {url.npos, url.find('#'), url.find('?'), url.find(';')}) {
      const std::string name = url.substr(0, end);
      if ((name + "/").starts_with(object_url + "/") || may_lead_to(name, object_url))
        return std::vector{url};
    }
    return {};
  };
  if (!match(input)->empty()) return true;
  if (input.find('{') == input.npos) return false;
  const Result<platform::Globbed> found = platform::match_alternatives(input, match);
  return found && !found->paths.empty();
}

// Nothing, if the file system does not answer, or fails. An input in a folder that this user may not enter is
// taken for another file.
std::optional<bool> are_one(platform::DiskCalls& calls, const fs::path& one, const fs::path& other) {
  const auto compare = [one, other]() -> std::optional<bool> {
    std::error_code error;
    const bool is_same = fs::equivalent(one, other, error);
    if (error && !means_absent(error) && error != std::errc::permission_denied) return std::nullopt;
    return is_same;
  };
  bool has_thread = false;
  std::optional<bool> answer;
  calls.run([compare, &has_thread, &answer](platform::Loan& loan) {
    loan.use([&] { has_thread = true; });
    loan.use([&, found = compare()] { answer = found; });
  });
  return has_thread ? answer : compare();
}

// An entry of `inputs` is a file's own name, or else a pattern as in field.files.
std::vector<std::string> files_named(const Section& root, const std::string& name, const fs::path& home) {
  const bool is_plain = name.find_first_of("*?[{") == std::string::npos && !name.starts_with('~');
  // Only a bucket's objects can be written over, so only there is a pattern of URLs worth expanding.
  if (platform::has_scheme(name) &&
      (is_plain || !platform::is_in_bucket(name) || !platform::check_for_secrets(name)))
    return {name};
  if (is_plain || may_exist(home / name)) return {home / name};
  if (name.find("**") != std::string::npos)
    root.refuse("inputs", R"("**" is only one level of folders; write "*/" for each level)");
  const Result<platform::Globbed> found = dataset::glob(*platform::make_objects(), {.folder = home}, name);
  if (!found) root.refuse("inputs", found.error().message);
  if (found->paths.empty())
    root.refuse("inputs", fmt::format("no file matches {}; correct it, or remove it",
                                      platform::has_scheme(name) ? name : (home / name).string()));
  return found->paths;
}

}  // namespace

std::vector<std::string> inputs_in(const Section& root, const fs::path& job_file) {
  const fs::path home = fs::absolute(job_file).parent_path();
  std::vector<std::string> paths;
  const auto add = [&](const Section& section, std::string_view key, const fs::path& folder) {
    const auto name = section.has(key) ? section.value(key, "").value<std::string>() : std::nullopt;
    if (name && platform::is_url(*name))
      paths.push_back(*name);
    else if (name && !name->empty() && may_exist(folder / *name))
      paths.push_back(folder / *name);
  };
  for (const char* key : {"mesh", "half_levels"}) add(root.section("field"), key, home);
  for (const char* key : {"file", "from"}) add(root.section("particles"), key, home);
  for (const Section& release : root.sections("release")) add(release, "file", home);
  const Section parameters = root.section("physics").section("parameters");
  for (const std::string& key : parameters.keys()) {  // a physics may open them, from either folder
    add(parameters, key, home);
    if (std::error_code ignored; fs::current_path(ignored) != home)
      add(parameters, key, fs::current_path(ignored));
  }
  if (root.has("inputs")) {
    for (const std::string& name : root.texts("inputs", R"(["table.nc"])"))
      std::ranges::move(files_named(root, name, home), std::back_inserter(paths));
  }
  return paths;
}

void keep_list_of_dropped(const Section& particles, const fs::path& folder, Job& job) {
  if (particles.has("dropped")) job.inputs.push_back(folder / particles.text("dropped", R"("dropped.txt")"));
}

bool names_all_inputs(const Job& job) {
  const bool is_older = !job.engine.empty() && strverscmp(job.engine.c_str(), "0.13.0") < 0;
  return !is_older && !job.has_unnamed_inputs && job.physics.program.empty();
}

Result<std::optional<std::string>> input_at(const Job& job, const fs::path& path) {
  if (const std::string& url = path.native(); platform::is_in_bucket(url)) {
    for (const platform::Object& input : all_inputs_of(job))
      if (may_name(input.path, url)) return input.path;
    // An archive's names would not fit into the job.
    if (!dataset::may_be_passed_over(job.field.files, url)) return std::nullopt;
    return platform::Buckets::get().has(url).map(
        [&](bool exists) { return exists ? std::optional(url) : std::nullopt; });
  }
  std::error_code error, ignored;
  if (!fs::exists(path, error)) {
    if (!error || means_absent(error)) return std::nullopt;
    return unavailable("it cannot be examined: " + error.message());
  }
  const std::uintmax_t size = fs::file_size(path, ignored);
  const fs::path true_name = fs::canonical(path, ignored).filename();
  platform::DiskCalls patient_calls(patience_if_alike);
  std::optional<platform::DiskCalls> calls(patience);
  std::set<fs::path> hung_folders;
  for (const platform::Object& object : all_inputs_of(job)) {
    if (platform::has_scheme(object.path)) continue;
    const fs::path input = object.path;
    const bool is_alike = (size > 0 && object.bytes == size) || input.filename() == path.filename() ||
                          input.filename() == true_name;
    if (!is_alike && (hung_folders.size() == hung_folders_max || hung_folders.contains(input.parent_path())))
      continue;
    const std::optional<bool> is_it = are_one(is_alike ? patient_calls : *calls, input, path);
    if (is_it == true) return object.path;
    if (is_it == false) continue;
    if (is_alike)
      return unavailable(
          fmt::format("that may be the job's own input {}, whose file system does not answer", object.path));
    hung_folders.insert(input.parent_path());
    calls.emplace(patience);
  }
  // The names of a very long archive do not all fit into the job.
  if (dataset::has_left_out(job.field.files))
    for (const fs::path& name : {fs::absolute(path, ignored), fs::canonical(path, ignored)})
      if (dataset::may_be_passed_over(job.field.files, name)) return name.string();
  return std::nullopt;
}

}  // namespace tidewright::job
