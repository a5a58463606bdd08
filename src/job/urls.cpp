#include "job/urls.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "job/toml_text.hpp"
#include "platform/url.hpp"

namespace tidewright::job {

void hide_parameters(Job& job, const std::function<std::string(const std::string&)>& hidden) {
  std::vector<std::string> spaced;  // a text does not show where these end
  const auto in_text = [&](std::string& text) {
    for (const std::string& url : spaced) boost::replace_all(text, url, platform::as_one_word(url));
    text = platform::without_secrets(std::move(text));
  };
  const auto in_path = [&](std::string& path) {
    if (platform::as_one_word(path) != path) spaced.push_back(path);
    path = hidden(path);
  };
  const auto in_file = [&](field::File& file) {
    in_path(file.object.path);
    for (platform::Object& part : file.joined) in_path(part.path);
  };
  for (field::File& file : job.field.files.files) in_file(file);
  if (std::optional<field::Mesh>& mesh = job.field.mesh) {
    for (field::MeshArray& array : mesh->source.arrays) in_file(array.file);
    if (mesh->source.mask) in_file(mesh->source.mask->file);
    in_text(mesh->origin);
  }
  job.text = without_comments(job.text);  // versions before 0.14.0 stored them
  in_text(job.text);
  for (field::Decision& decision : job.field.decisions) {
    in_text(decision.choice);
    in_text(decision.evidence);
  }
}

}  // namespace tidewright::job
