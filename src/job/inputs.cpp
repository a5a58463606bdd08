#include "job/inputs.hpp"

#include "job/section.hpp"

namespace tidewright::job {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> all_inputs_of(const Job& job) {
  std::vector<std::string> paths = job.inputs;
  paths.push_back(job.physics.file());
  const auto add = [&](const field::File& file) {
    paths.push_back(file.object.path);
    for (const platform::Object& part : file.joined) paths.push_back(part.path);
  };
  std::ranges::for_each(job.field.files.files, add);
  if (const std::optional<field::Mesh>& mesh = job.field.mesh) {
    for (const field::MeshArray& array : mesh->source.arrays) add(array.file);
    if (mesh->source.mask) add(mesh->source.mask->file);
  }
  return paths;
}

}  // namespace

std::vector<std::string> inputs_in(const Section& root, const fs::path& job_file) {
  const fs::path file = fs::absolute(job_file);
  std::vector<std::string> paths;
  const auto add = [&](const Section& section, std::string_view key) {
    const auto name = section.has(key) ? section.value(key, "").value<std::string>() : std::nullopt;
    if (std::error_code ignored; name && !name->empty() && fs::exists(file.parent_path() / *name, ignored))
      paths.push_back(file.parent_path() / *name);
  };
  for (const char* key : {"mesh", "half_levels"}) add(root.section("field"), key);
  for (const char* key : {"file", "from"}) add(root.section("particles"), key);
  for (const Section& release : root.sections("release")) add(release, "file");
  const Section parameters = root.section("physics").section("parameters");
  for (const std::string& key : parameters.keys()) add(parameters, key);  // a physics may open them
  if (root.has("inputs")) {
    for (const std::string& name : root.texts("inputs", R"(["table.nc"])"))
      paths.push_back(file.parent_path() / name);
  }
  return paths;
}

std::optional<std::string> input_at(const Job& job, const fs::path& path) {
  std::error_code ignored;
  if (!fs::exists(path, ignored)) return std::nullopt;
  for (const std::string& input : all_inputs_of(job))
    if (fs::equivalent(input, path, ignored)) return input;
  return std::nullopt;
}

}  // namespace tidewright::job
