#include "control/election.hpp"

#include "base/wire.hpp"
#include "control/bulletin.hpp"
#include "control/coordinator/roster.hpp"
#include "membership/groups.hpp"
#include "platform/backoff.hpp"

namespace tidewright::control {

using platform::Registry;

constexpr Duration left_out_after = 30s;           // longer than a large cluster takes to form
constexpr std::uint32_t vigils_of_the_living = 4;  // the last writes of a dead process may arrive late
constexpr std::uint32_t comebacks_max = 2;

Election::Election(platform::Platform platform, Watch& watch, membership::Member self,
                   std::function<void(const Lead&, Epoch)> on_lead, std::function<void()> on_lapse,
                   std::function<void()> on_namesake, std::function<void()> on_id_passed)
    : platform_(platform),
      watch_(watch),
      self_(std::move(self)),
      on_lead_(std::move(on_lead)),
      on_lapse_(std::move(on_lapse)),
      on_namesake_(std::move(on_namesake)),
      on_id_passed_(std::move(on_id_passed)) {}

// Each look may cost etcd a handshake, and a slow etcd is one reason to look. If nodes did not take turns,
// they would keep it slow for good. This way a cluster of any size looks some twenty times a second.
Duration Election::turn() const { return 250ms + strain_ / 16; }

// The coordinator writes straight to the registry, so no other machine's lateness can delay that. If its own
// machine is crowded, or the registry slow, a successor would do no better.
Duration Election::stale_after(const Vigil& vigil) const {
  const Duration told = Strain::faded(vigil.strain, (watch_.now() - vigil_since_) / 4);
  const Duration crowd = is_lead_dead_ ? 0s : std::max(2 * told, shares_leads_host_ ? 4 * own_strain_ : 0s);
  return vigil.period * 5 / 2 + 2 * std::max(vigil.write_time, look_time_) + crowd;
}

// Rank by rank, so that the first successors are in different groups and do not all die together.
void Election::set_view(const membership::View& view, NodeId self) {
  const membership::Groups groups(view.members.size());
  const auto order = [&](NodeId node) {
    return std::tuple(!view.present(node), groups.rank_of(node), groups.group_of(node));
  };
  place_ = 0;
  for (NodeId node = 0; node < view.members.size(); ++node) {
    if (node != view.coordinator && order(node) < order(self)) ++*place_;
  }
  shares_leads_host_ = view.members[self].host == view.members[view.coordinator].host;
  punctual_ = view.members[self].standing != membership::Standing::slow;
}

void Election::tick(bool discontented, const Pace& pace, Duration own_strain, bool is_lead_dead) {
  pace_ = pace;
  own_strain_ = own_strain;
  is_lead_dead_ = is_lead_dead;
  strain_ = std::max(pace.strain, own_strain);
  const Duration now = watch_.now();
  if (!discontented) {
    discontented_since_.reset();
    is_lead_without_room_ = false;
    return;
  }
  if (!discontented_since_) {
    discontented_since_ = now;
    lead_seen_ = vigil_seen_ = 0;
    look_at_ = now + turn() * place_.value_or(0);
  }
  if (waiting_) return;
  if (!place_ && now >= join_at_) {
    ask_to_join();
  } else if (now >= look_at_) {
    look();
  }
}

void Election::skip_turn() {
  skips_turn_ = place_.has_value();
  if (skips_turn_) look_at_ = {};
}

void Election::check_roster(std::shared_ptr<const membership::View> view, Duration heard_at) {
  const Duration now = watch_.now();
  const Duration interval = 3s + pace_.slack + 250ms * (skips_turn_ ? 0 : place_.value_or(0));
  if (view->members.empty() || now - std::max(heard_at, roster_checked_at_) < interval) return;
  roster_checked_at_ = now;
  skips_turn_ = false;
  platform_.registry.get(keys::roster, [this, view = std::move(view)](const auto& entries) {
    if (!entries) return;
    std::vector<std::string> addresses;
    if (!entries->empty())
      addresses = wire::decode<decltype(addresses)>(entries->front().value).value_or(addresses);
    addresses.resize(view->members.size());
    const NodeId self =
        std::ranges::find(view->members, self_.address, &membership::Member::address) - view->members.begin();
    Serials serials;
    if (const auto found = std::ranges::find(*entries, serials_key, &Registry::Entry::key);
        found != entries->end())
      serials = wire::decode<Serials>(found->value).value_or(serials);
    bool has_id_passed = false;
    for (NodeId node = 0; node < addresses.size(); ++node) {
      if (addresses[node].empty()) return on_lapse_();
      if (may_have_id(addresses[node], node, *view, self)) continue;
      // Forgetting raises an address's serial, and the next holder of its id inherits that.
      const membership::Member& known = view->members[node];
      if (known.service != membership::Service::forgotten && serials[addresses[node]] <= known.service_serial)
        return on_lapse_();
      has_id_passed = true;
    }
    if (has_id_passed) on_id_passed_();
  });
}

void Election::ask_to_join() {
  waiting_ = true;
  platform_.registry.commit({.put = {{keys::join(self_.address), wire::encode(self_)}}},
                            [this](Result<Registry::Revision> revision) {
                              waiting_ = false;
                              join_at_ = watch_.now() + (revision ? 4s : 0s) + back_off(joins_);
                              if (revision && watch_.now() >= look_at_) look();
                            });
}

void Election::note_namesake(std::uint64_t incarnation) {
  platform_.registry.commit({.put = {{keys::namesake, wire::encode(incarnation)}}},
                            [](const Result<Registry::Revision>&) {});
}

void Election::look() {
  waiting_ = true;
  platform_.registry.get(keys::leadership, [this, known = reign_,
                                            began = watch_.now()](Result<std::vector<Registry::Entry>> got) {
    look_time_ = std::max(watch_.now() - began, look_time_ / 2);
    rest();
    if (!got) {
      vigil_seen_ = 0;  // the coordinator could not have written either
      return;
    }
    if (const auto lead = std::ranges::find(*got, keys::lead, &Registry::Entry::key); lead != got->end()) {
      const Reign reign{static_cast<Epoch>(lead->revision),
                        wire::decode<Lead>(lead->value).value_or(Lead()).incarnation};
      if (reign.epoch < known.epoch || reign.clashes_with(known)) return on_lapse_();
    }
    consider(*got);
  });
}

void Election::rest() {
  waiting_ = false;
  look_at_ = watch_.now() + (place_ ? 80ms + 2 * turn() * *place_ : back_off(looks_));
}

// For a node that has not joined, and so knows neither its turn nor how many others there are.
Duration Election::back_off(std::uint32_t& attempts) {
  const Duration spread = 1ms * static_cast<int>(platform_.random() % 1000);
  return platform::Backoff{300ms + spread, 15 * (300ms + spread), 1}.after(++attempts, platform_.random());
}

void Election::consider(const std::vector<Registry::Entry>& entries) {
  Lead lead;
  // A new coordinator may take a while to write its first, and nothing tells yet how crowded its machine is.
  Vigil vigil{.period = 1s, .side = {1, 2}, .strain = strain_};
  Registry::Revision lead_revision = 0, vigil_revision = 0;
  bool is_namesake = false;
  for (const Registry::Entry& entry : entries) {
    if (entry.key == keys::lead) {
      lead = wire::decode<Lead>(entry.value).value_or(lead);
      lead_revision = entry.revision;
    } else if (entry.key == keys::vigil) {
      if (entry.revision > lead_revision) vigil = wire::decode<Vigil>(entry.value).value_or(vigil);
      vigil_revision = entry.revision;
    } else if (entry.key == keys::namesake) {
      is_namesake = !place_ && entry.value == wire::encode(self_.incarnation);
    }
  }
  const auto count = std::ranges::find(entries, keys::comebacks, &Registry::Entry::key);
  comebacks_ = lead.address == self_.address ? 1 : 0;
  if (comebacks_ > 0 && count != entries.end() && count->revision == lead_revision)
    comebacks_ += wire::decode<std::uint32_t>(count->value).value_or(0);
  const Duration now = watch_.now();
  nodes_seen_ = std::max(nodes_seen_, vigil.nodes);
  if (lead_seen_ != lead_revision || vigil.is_minority() || vigil.side.reached < 2) vigils_seen_ = 0;
  is_lead_without_room_ = !vigil.side.can_store();
  if (std::exchange(lead_seen_, lead_revision) != lead_revision) lead_since_ = now;
  const Registry::Revision latest = std::max(lead_revision, vigil_revision);
  const bool is_first_look = vigil_seen_ == 0;
  if (const Registry::Revision before = std::exchange(vigil_seen_, latest); before != latest) {
    vigil_since_ = now;
    if (before != 0 || vigils_seen_ == 0) ++vigils_seen_;  // after a failed look it may be the same one
  }
  // It takes a second look to see whether the vigil has stopped, and that need not wait for another turn.
  if (is_first_look && place_) look_at_ = std::min(look_at_, now + stale_after(vigil) + 1ms);
  is_namesake |= lead.address == self_.address && lead.incarnation != self_.incarnation &&
                 vigils_seen_ >= vigils_of_the_living;
  if (is_namesake && on_namesake_) return on_namesake_();

  // One that has never joined looks ever more seldom, and would miss every turn that a minority leaves it.
  if (!place_ && discontented_since_ && now - *discontented_since_ > left_out_after && vigil.is_minority())
    look_at_ = std::min(look_at_, now + turn() * std::max(vigil.nodes, 4U));

  // Its next turn may be a minute away, and by then weaker sides may have passed the lead on, again and
  // again. Never twice running, so that this at most doubles the looks.
  const Duration term_end = term_ends_at(vigil) + 1ms;
  looks_early_ = !looks_early_ && place_ && may_challenge(vigil) && term_end > now && term_end < look_at_;
  if (looks_early_) look_at_ = term_end;

  if (lead_revision != 0) on_lead_(lead, static_cast<Epoch>(lead_revision));
  if (!discontented_since_ || lead.incarnation == self_.incarnation) return;
  const auto disk = std::ranges::find(entries, keys::lead_disk, &Registry::Entry::key);
  const bool names_disk = disk != entries.end() && disk->revision == lead_revision;
  // One of 0.11.0 or before cannot read this node's request to join. If it is called, both say why in their
  // logs.
  if (!names_disk && !lead.address.empty() && lead.address != self_.address)
    platform_.network.check(platform_.network.peer(lead.address));
  if (const char* reason =
          reason_to_replace(lead, vigil, !names_disk || disk->value == wire::encode(self_.disk))) {
    take_lead(lead_revision, vigil.yielding || may_challenge(vigil) ? 0 : vigil_revision, reason);
  }
}

const char* Election::reason_to_replace(const Lead& lead, const Vigil& vigil, bool has_our_disk) {
  const Duration now = watch_.now();
  if (lead.address.empty()) return "there is none";
  // One that keeps dying would lead for ever, and never get as far as giving an order.
  // With another disk, or if it has come after this process, it may be a living machine of the same name.
  if (lead.address == self_.address && has_our_disk && led_at_ == 0s && has_checked_disk_ &&
      comebacks_ <= comebacks_max)
    return "it was an earlier process at this address";
  // A write that is only late must not hand the lead to a weaker side, which would escape the turns below.
  const bool is_weaker = vigil.is_minority() && led_at_ != 0s && vigil.side.outranks(side_);
  // One that has not joined would inherit no view, so every node would seem to have restarted.
  if (now - vigil_since_ > stale_after(vigil) + (is_weaker ? 3s : place_ ? 0s : 1s))
    return "it has stopped writing to etcd";
  if (vigil.yielding && punctual_) return "it runs slowly, and has asked to be replaced";
  if (!may_challenge(vigil) || now <= term_ends_at(vigil)) return nullptr;
  if (would_disturb(vigil)) ++tries_;
  return offers_room(vigil) ? "its side cannot store results, and this one can"
                            : "it cannot reach most nodes";
}

Duration Election::term_ends_at(const Vigil& vigil) const {
  const Duration now = watch_.now();
  // Each side of a partition learns its size by having a turn, and then the larger keeps the lead.
  // The smaller tries again now and then, since it may have grown. Whoever led longest ago goes first,
  // or two lone nodes could pass the lead between them for ever.
  const bool is_stronger = offers_room(vigil) || side_.outranks(vigil.side);
  Duration term = is_stronger ? 2s : 18s + 12ms * (1000 * 1min / (now - led_at_ + 1min));
  // Each turn costs a side that can run jobs the legs that it has begun. So turns grow rarer, until any leg
  // fits between two.
  if (would_disturb(vigil)) term *= 1 << (std::clamp(tries_, 2U, 18U) - 2);
  return lead_since_ + term + pace_.slack + 4 * strain_;
}

// With a `vigil` revision, only if the holder has not written since.
void Election::take_lead(Registry::Revision lead, Registry::Revision vigil, const char* reason) {
  const Lead own{self_.address, self_.incarnation};
  Registry::Transaction claim{
      .expect = {{keys::lead, lead}},
      .put = {{keys::lead, wire::encode(own)}, {keys::lead_disk, wire::encode(self_.disk)}}};
  if (comebacks_ > 0) claim.put.push_back({keys::comebacks, wire::encode(comebacks_)});
  if (vigil != 0) claim.expect.emplace_back(keys::vigil, vigil);
  waiting_ = true;
  platform_.registry.commit(
      std::move(claim), [this, own, reason, known = reign_.epoch](Result<Registry::Revision> revision) {
        waiting_ = false;
        if (!revision) look_at_ = {};  // it may have worked, and the next look will tell
        if (!revision || *revision == 0) return;
        if (std::cmp_less_equal(*revision, known)) return on_lapse_();
        led_at_ = watch_.now();
        platform_.log.info("taking over as coordinator, in epoch {}: {}", *revision, reason);
        on_lead_(own, static_cast<Epoch>(*revision));
      });
}

}  // namespace tidewright::control
