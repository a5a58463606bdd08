#include "control/election.hpp"

#include <bit>

#include "base/wire.hpp"
#include "membership/groups.hpp"

namespace tidewright::control {

using platform::Registry;

Election::Election(platform::Platform platform, Watch& watch, membership::Member self,
                   std::function<void(const Lead&, Epoch)> on_lead)
    : platform_(platform), watch_(watch), self_(std::move(self)), on_lead_(std::move(on_lead)) {}

// Rank by rank, so that the first successors are in different groups and do not all die together.
void Election::set_view(const membership::View& view, NodeId self) {
  const membership::Groups groups(view.members.size());
  const auto turn = [&](NodeId node) {
    return std::tuple(!view.present(node), groups.rank_of(node), groups.group_of(node));
  };
  place_ = 0;
  for (NodeId node = 0; node < view.members.size(); ++node) {
    if (node != view.coordinator && turn(node) < turn(self)) ++*place_;
  }
  punctual_ = view.members[self].standing != membership::Standing::slow;
}

void Election::tick(bool discontented, const Pace& pace) {
  pace_ = pace;
  const Duration now = watch_.now();
  if (!discontented) {
    discontented_since_.reset();
    return;
  }
  if (!discontented_since_) {
    discontented_since_ = now;
    lead_seen_ = vigil_seen_ = 0;
    // Twice as many nodes start to look in each interval, until one of them has taken over.
    look_at_ = now + pace.beat() * 2 * static_cast<int>(std::bit_width(place_.value_or(0)));
  }
  if (waiting_) return;
  if (!place_ && now >= join_at_) {
    ask_to_join();
  } else if (now >= look_at_) {
    look();
  }
}

void Election::ask_to_join() {
  waiting_ = true;
  platform_.registry.commit({.put = {{keys::join(self_.address), wire::encode(self_)}}},
                            [this](Result<Registry::Revision> revision) {
                              waiting_ = false;
                              const Duration pause = revision ? 4s + 1s * std::min(looks_, 10U) : 300ms;
                              join_at_ = watch_.now() + pause;
                              if (revision && watch_.now() >= look_at_) look();
                            });
}

void Election::look() {
  waiting_ = true;
  platform_.registry.get(keys::leadership, [this](Result<std::vector<Registry::Entry>> entries) {
    rest();
    if (entries) {
      consider(*entries);
    } else {
      vigil_seen_ = 0;  // the coordinator could not have written either
    }
  });
}

// The whole cluster together looks about a hundred times a second, however long it goes on.
void Election::rest() {
  waiting_ = false;
  const auto spread = 1ms * static_cast<int>(platform_.random() % 1000);
  const Duration pause = place_ ? 80ms + 50ms * *place_ : (500ms + spread) * std::min(++looks_, 5U);
  look_at_ = watch_.now() + std::min<Duration>(pause, 30s);
}

void Election::consider(const std::vector<Registry::Entry>& entries) {
  Lead lead;
  Vigil vigil{.period = 1s, .reached = 1};  // a new coordinator may take a while to write its first
  Registry::Revision lead_revision = 0, vigil_revision = 0;
  for (const Registry::Entry& entry : entries) {
    if (entry.key == keys::lead) {
      lead = wire::decode<Lead>(entry.value).value_or(lead);
      lead_revision = entry.revision;
    } else if (entry.key == keys::vigil) {
      if (entry.revision > lead_revision) vigil = wire::decode<Vigil>(entry.value).value_or(vigil);
      vigil_revision = entry.revision;
    }
  }
  const Duration now = watch_.now();
  if (std::exchange(lead_seen_, lead_revision) != lead_revision) lead_since_ = now;
  const Registry::Revision latest = std::max(lead_revision, vigil_revision);
  if (std::exchange(vigil_seen_, latest) != latest) vigil_since_ = now;

  if (lead_revision != 0) on_lead_(lead, static_cast<Epoch>(lead_revision));
  if (!discontented_since_ || lead.incarnation == self_.incarnation) return;
  if (const char* reason = reason_to_replace(lead, vigil)) {
    take_lead(lead_revision, vigil.yielding || vigil.reached * 2 <= vigil.nodes ? 0 : vigil_revision, reason);
  }
}

const char* Election::reason_to_replace(const Lead& lead, const Vigil& vigil) {
  const Duration now = watch_.now();
  if (lead.address.empty()) return "there is none";
  if (lead.address == self_.address) return "it was an earlier process at this address";
  if (now - vigil_since_ > vigil.period * 5 / 2 + pace_.slack / 2) return "it has stopped writing to etcd";
  if (vigil.yielding && punctual_) return "it runs slowly, and has asked to be replaced";
  // Each side of a partition learns its size by having a turn, and then the larger keeps the lead.
  // The smaller tries again now and then, since it may have grown. Whoever led longest ago goes first,
  // or two lone nodes could pass the lead between them for ever.
  const Duration turn = reached_ > vigil.reached ? 2s : 18s + 12ms * (1000 * 1min / (now - led_at_ + 1min));
  if (vigil.reached * 2 <= vigil.nodes && now - lead_since_ > turn + pace_.slack) {
    return "it cannot reach most nodes";
  }
  return nullptr;
}

// With a `vigil` revision, only if the holder has not written since.
void Election::take_lead(Registry::Revision lead, Registry::Revision vigil, const char* reason) {
  const Lead own{self_.address, self_.incarnation};
  Registry::Transaction claim{.expect = {{keys::lead, lead}}, .put = {{keys::lead, wire::encode(own)}}};
  if (vigil != 0) claim.expect.emplace_back(keys::vigil, vigil);
  waiting_ = true;
  platform_.registry.commit(std::move(claim), [this, own, reason](Result<Registry::Revision> revision) {
    waiting_ = false;
    if (!revision) look_at_ = {};  // it may have worked, and the next look will tell
    if (!revision || *revision == 0) return;
    led_at_ = watch_.now();
    platform_.log.info("taking over as coordinator, in epoch {}: {}", *revision, reason);
    on_lead_(own, static_cast<Epoch>(*revision));
  });
}

}  // namespace tidewright::control
