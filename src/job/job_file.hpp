// A job file becomes a checked job. docs/job-file.md lists the keys.
//
// The job still lacks what physics::prepare() and complete_plan() add, in that order.
// Every error is bad_input, unless a cluster fails to answer, and names the file, the key and the remedy.
#pragma once

#include <filesystem>
#include <functional>

#include "job/track.hpp"

namespace tidewright::job {

// Is shown the physics before the wind files and the seeds are read, which may take long. It may add the
// physics' keywords, which say what to take from the seed file.
using OnPhysics = std::function<Result<>(Physics&)>;

// Each of `settings` is "section.key=TOML_VALUE", and overrules the file. `read_job` is for particles.from.
Result<Submission> read_job_file(const std::filesystem::path& file,
                                 const std::vector<std::string>& settings = {},
                                 const OnPhysics& on_physics = {}, const JobReader& read_job = {});

// The same from text. `file` is not read: it names the job in errors, and other paths are relative to it.
Result<Submission> parse_job(std::string_view text, const std::filesystem::path& file = "job.toml",
                             const std::vector<std::string>& settings = {}, const OnPhysics& on_physics = {},
                             const JobReader& read_job = {});

struct Outline {
  field::Description field;
  field::Decisions decisions;  // on the field, the physics and the grids
};
// It reads no particles. A field that is in files needs no other table.
Result<Outline> read_outline(const std::filesystem::path& file, const std::vector<std::string>& settings,
                             const OnPhysics& on_physics);

// Those of [field], if the field is in files.
std::vector<std::string_view> field_keys();

}  // namespace tidewright::job
