#include "control/links.hpp"

#include "platform/url.hpp"

namespace tidewright::control {
namespace {

void hide(std::string& text) { text = platform::without_secrets(std::move(text)); }

void hide(field::File& file) {
  hide(file.object.path);
  for (platform::Object& part : file.joined) hide(part.path);
}

void hide(job::Job& job) {
  hide(job.text);
  for (field::File& file : job.field.files.files) hide(file);
  for (field::Decision& decision : job.field.decisions) {
    hide(decision.choice);
    hide(decision.evidence);
  }
  if (std::optional<field::Mesh>& mesh = job.field.mesh) {
    hide(mesh->origin);
    for (field::MeshArray& array : mesh->source.arrays) hide(array.file);
    if (mesh->source.mask) hide(mesh->source.mask->file);
  }
}

}  // namespace

void Links::reply(platform::Peer to, Reply answered) {
  if (auto* job = std::get_if<job::Job>(&answered.answer)) hide(*job);
  if (auto* status = std::get_if<JobStatus>(&answered.answer)) hide(status->reason);
  if (auto* cluster = std::get_if<ClusterStatus>(&answered.answer))
    for (JobStatus& status : cluster->jobs) hide(status.reason);
  reply(to, Message(std::move(answered)));
}

}  // namespace tidewright::control
