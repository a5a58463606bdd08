#include "control/links.hpp"

namespace tidewright::control {
namespace {

constexpr Duration in_use = 2s;  // a link that has been quiet for longer is not ours to watch
// Two breaks further apart than this are two accidents. It exceeds the network's longest wait to redial.
constexpr Duration one_outage = 3s;
constexpr Duration redial_delay = 20ms;

}  // namespace

Links::Links(platform::Platform platform, std::function<void(const std::string&)> on_refused)
    : platform_(platform),
      on_refused_(std::move(on_refused)),
      redial_alarm_(platform.clock.alarm([this] { redial(); })) {}

void Links::send(const std::string& address, const Message& message) {
  const platform::Peer peer = platform_.network.peer(address);
  Link& link = links_[peer];
  link.address = address;
  link.sent_at = platform_.clock.now();
  reply(peer, message);
}

void Links::reply(platform::Peer to, const Message& message) {
  ++messages_;
  platform_.network.send(to, platform::Channel::control, encode(message));
}

void Links::on_frame(platform::Peer from) {
  ++messages_;
  if (const auto link = links_.find(from); link != links_.end()) link->second.broke_at.reset();
}

void Links::on_broken(platform::Peer peer) {
  const auto found = links_.find(peer);
  const platform::Instant now = platform_.clock.now();
  if (found == links_.end() || now - found->second.sent_at > in_use) return;
  Link& link = found->second;
  const bool again = link.broke_at && now - *link.broke_at < one_outage;
  link.broke_at = now;
  link.redial = !again;
  if (again) {
    on_refused_(link.address);
  } else if (!redial_alarm_->is_set()) {
    redial_alarm_->set(redial_delay);
  }
}

void Links::redial() {
  const platform::Instant now = platform_.clock.now();
  for (auto& [peer, link] : links_) {
    if (!link.redial) continue;
    link.redial = link.broke_at && now - *link.broke_at < one_outage &&
                  !platform_.network.send(peer, platform::Channel::control, encode(Probe{}));
    if (link.redial) redial_alarm_->set(redial_delay);
  }
}

}  // namespace tidewright::control
