#include "control/links.hpp"

#include "job/urls.hpp"
#include "platform/url.hpp"

namespace tidewright::control {
namespace {

void hide(std::string& text) { text = platform::without_secrets(std::move(text)); }

}  // namespace

void Links::reply(platform::Peer to, Reply answered) {
  if (auto* job = std::get_if<job::Job>(&answered.answer))
    job::hide_parameters(
        *job, [](const std::string& url) { return platform::without_secrets(platform::as_one_word(url)); });
  if (auto* status = std::get_if<JobStatus>(&answered.answer)) hide(status->reason);
  if (auto* cluster = std::get_if<ClusterStatus>(&answered.answer))
    for (JobStatus& status : cluster->jobs) hide(status.reason);
  reply(to, Message(std::move(answered)));
}

}  // namespace tidewright::control
