#include "job/urls.hpp"

#include "platform/url.hpp"

namespace tidewright::job {

void hide_parameters(Job& job, const std::function<std::string(const std::string&)>& hidden) {
  const auto in_text = [](std::string& text) { text = platform::without_secrets(std::move(text)); };
  const auto in_file = [&](field::File& file) {
    file.object.path = hidden(file.object.path);
    for (platform::Object& part : file.joined) part.path = hidden(part.path);
  };
  in_text(job.text);
  for (field::File& file : job.field.files.files) in_file(file);
  for (field::Decision& decision : job.field.decisions) {
    in_text(decision.choice);
    in_text(decision.evidence);
  }
  if (std::optional<field::Mesh>& mesh = job.field.mesh) {
    in_text(mesh->origin);
    for (field::MeshArray& array : mesh->source.arrays) in_file(array.file);
    if (mesh->source.mask) in_file(mesh->source.mask->file);
  }
}

}  // namespace tidewright::job
