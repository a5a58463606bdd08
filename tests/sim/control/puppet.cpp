#include "sim/control/puppet.hpp"

#include "base/wire.hpp"
#include "control/keys.hpp"

namespace tidewright::sim {

Puppet::Puppet(platform::Platform platform, membership::Member self) : platform_(platform) {
  self.incarnation = platform.random() | 1;
  self.disk = platform.random() | 1;
  platform.network.listen(platform::Channel::control, *this);
  platform.registry.commit({.put = {{control::keys::join(self.address), wire::encode(self)}}},
                           [](const Result<platform::Registry::Revision>&) {});
}

void Puppet::on_frame(platform::Peer from, ByteView frame) {
  const std::optional<control::Message> message = control::decode(frame);
  if (const auto* listing = message ? std::get_if<control::Listing>(&*message) : nullptr)
    for (const NodeId node : listing->nodes) lists_[node] = listing->list.version;
  const auto* pulse = message ? std::get_if<control::Pulse>(&*message) : nullptr;
  if (pulse == nullptr || pulse->directives.empty()) return;
  control::Bundle bundle{.relay = pulse->directives.front().node};
  for (const control::Directive& directive : pulse->directives) {
    control::Report& report =
        bundle.reports.emplace_back(control::Report{.node = directive.node,
                                                    .incarnation = directive.incarnation,
                                                    .serial = directive.serial + 1,
                                                    .epoch = pulse->beat.epoch,
                                                    .round = pulse->beat.round,
                                                    .version = pulse->news.version});
    report.disk.checked = report.disk.list.is_read = report.disk.list.is_synced = true;
    report.disk.list.version = lists_[directive.node];
  }
  platform_.network.send(from, platform::Channel::control, control::encode(std::move(bundle)));
}

}  // namespace tidewright::sim
