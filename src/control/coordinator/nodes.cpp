#include "control/coordinator/nodes.hpp"

#include <fmt/format.h>

#include "control/cut_filter.hpp"
#include "control/route.hpp"
#include "membership/groups.hpp"
#include "store/holders.hpp"

namespace tidewright::control {
namespace {

constexpr Duration gone_after = 10min;  // longer than a machine takes to restart
// A node that has not heard of a forgetting takes the next holder of the id for the sign of a new registry.
constexpr Duration id_free_after = 30s;
using membership::Service;
using membership::Standing;

constexpr Duration first_report_within = 2s;  // on top of the usual limit: it has connections to make
constexpr Duration checking_max = 1min;       // a disk that takes longer does not hold up repairs
// A disk at its quota seems sound between one refused chunk and the next.
constexpr Duration useless_after = 3s, useful_after = 5s;
constexpr std::size_t load_samples_max = 400;

double total(const job::TimeSpent& time) { return time.busy() + time.idle; }

// Every pulse repeats the other kinds for as long as they hold, so of those only the latest are kept.
void add_to(Orders& unsent, Orders orders) {
  constexpr std::size_t unsent_copies_max = 1024;
  std::ranges::move(orders.trace, std::back_inserter(unsent.trace));
  orders.trace = std::move(unsent.trace);
  for (const store::CopyOrder& earlier : unsent.copy)
    if (orders.copy.size() < unsent_copies_max && std::ranges::count(orders.copy, earlier) == 0)
      orders.copy.push_back(earlier);
  unsent = std::move(orders);
}

}  // namespace

Nodes::Nodes(platform::Platform platform, Watch& watch, Links& links, Listener& listener, Epoch epoch,
             const std::vector<std::string>& addresses, const std::string& own_address,
             const membership::View& inherited)
    : platform_(platform),
      watch_(watch),
      links_(links),
      listener_(listener),
      epoch_(epoch),
      self_(static_cast<NodeId>(std::ranges::find(addresses, own_address) - addresses.begin())),
      editor_(epoch, self_) {
  for (NodeId node = 0; node < addresses.size(); ++node) {
    const bool known = node < inherited.members.size() && inherited.members[node].address == addresses[node];
    membership::Member member =
        known ? inherited.members[node] : membership::Member{.address = addresses[node]};
    // It was replaced for a reason. If it is well, it will soon be heard. But one that was slow gave way,
    // and calling it absent would roll legs back and leave its copies out of the count.
    if (node == inherited.coordinator && member.standing != Standing::slow)
      member.standing = Standing::absent;
    if (node == self_) member.standing = Standing::present;
    detector_.admit(node, member.standing, watch.now());
    post(node, std::move(member));
    lines_[node].known_at = watch.now();
    if (known && !inherited.alive(node) && inherited.members[node].is_expected())
      facts_[node].steadiness.inherit_absence(watch.now());
    if (node == inherited.coordinator && !view().alive(node)) facts_[node].steadiness.note_loss(watch.now());
  }
  recount();
}

void Nodes::post(NodeId node, membership::Member member) {
  if (member.service == Service::draining) member.standing = std::min(member.standing, Standing::slow);
  if (view().alive(node) &&
      (member.standing == Standing::absent || member.incarnation != view().members[node].incarnation))
    facts_[node].steadiness.note_loss(watch_.now());
  editor_.post(node, std::move(member));
  lines_.resize(view().members.size());
  facts_.resize(view().members.size());
}

void Nodes::seat(Roster& roster, bool is_tracing) {
  const auto has_gone = [this, now = watch_.now()](NodeId node) {
    const std::optional<Duration>& since = lines_[node].absent_since;
    return since && (view().members[node].service != Service::serving || now - *since > gone_after);
  };
  roster.set_seating(seat_nodes(roster.seating(), view(), has_gone, is_tracing));
  if (roster.seating().seats != view().seats) editor_.post(roster.seating().seats);
}

void Nodes::judge_disk(NodeId node, bool is_faulty) {
  const Duration now = watch_.now();
  Line& line = lines_[node];
  std::optional<Duration>& since = line.disk_faulty_since;
  bool is_useless = view().members[node].has_useless_disk;
  if (is_faulty) {
    line.disk_faulty_at = now;
    if (!since) since = now;
    is_useless |= now - *since >= useless_after;
  } else if (!since || now - line.disk_faulty_at >= useful_after) {
    since.reset();
    is_useless = false;
  }
  if (is_useless == view().members[node].has_useless_disk) return;
  membership::Member member = view().members[node];
  member.has_useless_disk = is_useless;
  platform_.log.info("node {} ({}) takes {}", node, member.address,
                     is_useless ? "no copies" : "copies again");
  post(node, std::move(member));
  recount();
}

void Nodes::recount() {
  alive_ = view().members.size() -
           std::ranges::count(view().members, Standing::absent, &membership::Member::standing);
  pace_.nodes = std::ranges::count_if(view().members, &membership::Member::is_expected);
  const store::Spread before = std::exchange(ring_, store::Ring(view())).spread();
  if (ring_.spread() != before) listener_.on_hosts_change();
}

void Nodes::follow(Roster& roster) {
  const std::uint64_t version = view().version;
  std::vector<NodeId> free_ids;
  for (NodeId node = 0; node < lines_.size(); ++node) {
    Service service = roster.service(node);
    if (service == Service::forgotten && view().alive(node) && !roster.is_passing(node)) {
      service = Service::serving;
      if (roster.coming_service(node) == Service::forgotten) roster.set_service(node, service);
    }
    std::optional<Duration>& since = lines_[node].absent_since;
    if (view().alive(node)) since.reset();
    if (!view().alive(node) && !since) since = watch_.now();
    if (service != Service::forgotten || view().members[node].service != service)
      lines_[node].known_at = watch_.now();
    if (watch_.now() - lines_[node].known_at > id_free_after) free_ids.push_back(node);
    if (view().members[node].service == service) continue;
    membership::Member member = view().members[node];
    if (std::exchange(member.service, service) == Service::draining && view().alive(node)) {
      member.standing = Standing::present;
      detector_.admit(node, member.standing, watch_.now());
    }
    platform_.log.info("node {} ({}) is {}", node, member.address, name_of(service));
    post(node, std::move(member));
    listener_.on_standing_change(node);
  }
  roster.set_free_ids(std::move(free_ids));
  if (view().version != version) recount();
}

void Nodes::extend(const std::vector<std::string>& addresses) {
  for (NodeId node = 0; node < addresses.size(); ++node) {
    const bool is_used = node < lines_.size();
    if (is_used && view().members[node].address == addresses[node]) continue;
    detector_.admit(node, Standing::absent, {});
    post(node,
         {.address = addresses[node], .service_serial = is_used ? view().members[node].service_serial : 0});
    if (!is_used) continue;
    platform_.log.info("node {} is now {}", node, addresses[node]);
    lines_[node] = {};
    facts_[node] = {};
    listener_.on_new_incarnation(node);
    recount();
  }
}

void Nodes::join(Roster::Joined joined) {
  const std::uint64_t version = view().version;
  for (auto& [node, member] : joined) let_in(node, std::move(member));
  if (view().version != version) recount();
}

void Nodes::let_in(NodeId node, membership::Member member) {
  if (view().members[node].incarnation == member.incarnation) return;
  platform_.log.debug("node {} ({}) joins, with disk {:016x}", node, member.address, member.disk);
  const Duration now = watch_.now();
  // One that keeps dying before its first report would otherwise be present for ever, and hold up every
  // survey.
  const bool is_restless = facts_[node].steadiness.is_restless(now);
  const Standing standing = member.standing = is_restless ? Standing::absent : Standing::present;
  member.service = view().members[node].service;
  if (is_restless && !view().alive(node)) facts_[node].steadiness.note_return(now);
  post(node, std::move(member));
  if (!is_restless) last_join_at_ = now;
  // One that keeps dying before it has checked its disk must not hold up repairs for ever.
  const bool is_checking = !facts_[node].status.ready && facts_[node].joined_at > 0s;
  lines_[node] = {.checking_since = is_checking ? lines_[node].checking_since : now, .known_at = now};
  facts_[node] = {.joined_at = now, .steadiness = facts_[node].steadiness};
  detector_.admit(node, standing, now + first_report_within);
  listener_.on_new_incarnation(node);
}

bool Nodes::on_report(const Report& report, NodeId relay) {
  const NodeId node = report.node;
  if (node >= lines_.size() || relay >= lines_.size()) return false;
  if (report.self && report.self->address != view().members[node].address) return false;
  if (report.self && node != self_) join({{node, *report.self}});
  const Duration now = watch_.now();
  Line& line = lines_[node];
  const bool recognised = report.incarnation == view().members[node].incarnation;
  if (recognised && report.serial <= line.serial) return false;
  // What went by another way, or into a cut, is no longer in the way of the next pulse.
  if (std::exchange(line.relay, relay) != relay || now - line.reported_at > pace_.silence()) line.window = {};
  line.reported_at = now;
  if (!recognised || report.epoch != epoch_) return false;

  line.serial = report.serial;
  if (std::exchange(line.round, report.round) < report.round) {
    const Duration since_pulse = now - std::clamp<Duration>(report.round, 0s, now);
    detector_.answered(node, since_pulse - std::clamp<Duration>(report.held, 0s, 1h));
    line.window.on_answer(report.round);
    owes_orders_ |= !line.unsent.trace.empty();
  }
  note_cuts(line, report);
  if (report.round >= line.version_sent_in) line.version_sent = report.version;
  detector_.heard(node, relay, report.round, report.lateness, now, pace_);
  const bool cannot_store = std::ranges::any_of(
      report.store_troubles, [](const auto& each) { return each.second.kind == Error::Kind::unavailable; });
  detector_.stranded(node, cannot_store && trouble().empty(), now);
  for (const auto& [other, accusation] : report.accused) {
    if (!view().alive(other) || view().members[other].incarnation != accusation.incarnation) continue;
    const bool is_first = detector_.accused(other, node, accusation.refuses, now);
    // A second witness is needed, and if the node is dead that costs no socket.
    if (is_first && accusation.refuses && other != self_)
      platform_.network.check(platform_.network.peer(view().members[other].address));
  }

  facts_[node].cannot_store = cannot_store;
  facts_[node].deletions_noted = epoch_of(report.deletions_noted) == epoch_ ? report.deletions_noted : 0;
  facts_[node].etcd_room = report.etcd_room;
  facts_[node].has_synced_list |= report.disk.list.is_synced && report.disk.list.version.serial > 0;
  NodeStatus& status = facts_[node].status;
  status.time_spent = report.time_spent;
  status.control_messages = report.control_messages;
  status.disk = report.disk;
  judge_disk(node, !report.disk.fault.empty());
  status.etcd_fault = report.etcd_fault;
  status.homes = 0;
  for (const job::Activity& activity : report.activities) status.homes += activity.shards.size();
  return true;
}

// A cut is sent once, and again only if a later report shows that it did not arrive.
void Nodes::note_cuts(Line& line, const Report& report) {
  std::vector<CutsSent> cuts;
  for (const job::Activity& activity : report.activities) {
    const auto sent = std::ranges::find(line.cuts, activity.job, &CutsSent::job);
    const bool is_on_its_way = sent != line.cuts.end() && sent->round > report.round;
    cuts.push_back(is_on_its_way ? *sent : CutsSent{activity.job, activity.workload.cut});
  }
  line.cuts = std::move(cuts);
}

bool Nodes::on_inventory(const Report& report) {
  Line& line = lines_[report.node];
  if (report.inventory.base > line.inventory) return false;
  line.inventory = std::max(line.inventory, report.inventory.next);
  line.has_backlog = report.inventory.has_backlog || (line.has_backlog && !report.inventory.complete);
  line.is_telling = report.inventory.next > report.inventory.base && !report.inventory.complete;
  if (report.inventory.complete) {
    facts_[report.node].as_of = report.round;
    facts_[report.node].status.ready = report.disk.checked && !report.inventory.has_backlog;
    line.lacks_only_backlog = report.disk.checked && report.inventory.has_backlog;
    facts_[report.node].has_told_notes = report.disk.list.is_read;
  }
  return true;
}

bool Nodes::judge() {
  starvation_.review(view(), facts_, watch_.now());
  for (NodeId node = 0; node < facts_.size(); ++node) detector_.starved(node, starvation_.is_starved(node));
  const auto verdicts = detector_.judge(self_, watch_.now(), pace_);
  for (NodeId node = 0; node < facts_.size(); ++node) facts_[node].late_for = detector_.late_for(node);
  pace_.slack = detector_.slack();
  pace_.strain = detector_.strain();
  pace_.lag = detector_.lag();
  for (const auto& [node, standing, reason] : verdicts) {
    membership::Member member = view().members[node];
    platform_.log.info("node {} ({}) is {}: {}", node, member.address, name_of(standing), reason);
    member.standing = standing;
    post(node, std::move(member));
    listener_.on_standing_change(node);
  }
  if (!verdicts.empty()) recount();
  return !verdicts.empty();
}

NodeId Nodes::relay_for(NodeId node, NodeId gatherer, Duration now) const {
  if (node == self_) return node;  // even if its last report came by a detour, from before it led
  const Line& line = lines_[node];
  const bool fresh = now - line.reported_at < pace_.silence();
  if (fresh && (view().alive(line.relay) || line.relay == node)) return line.relay;
  return gatherer == no_node ? node : gatherer;
}

// Nobody seeks a way round to an absent node, and one that has had no pulse cannot seek its own. So every
// other call goes through another node, in case just the link to its gatherer is cut.
NodeId Nodes::caller_of(NodeId node, NodeId gatherer) const {
  const std::size_t call = lines_[node].calls;
  const auto other = static_cast<NodeId>((node + 1 + call / 2) % lines_.size());
  if (call % 2 == 1 && view().alive(other)) return other == self_ ? node : other;
  return gatherer == no_node ? node : gatherer;
}

std::uint64_t Nodes::base_of(NodeId node) const {
  return epoch_of(lines_[node].version_sent) == epoch_ ? lines_[node].version_sent : 0;
}

// The relay's window counts too, or its nodes could take turns at filling the link that they share.
bool Nodes::may_pulse(NodeId node, NodeId relay, Duration now) {
  if (node == self_) return true;
  const auto is_open = [&](NodeId each) {
    return lines_[each].window.is_open(now, pace_, calls_ * 131 + relay);
  };
  const bool shares_link = lines_[relay].relay == relay;
  return is_open(node) && (!shares_link || is_open(relay)) &&
         !links_.is_backed_up(view().members[relay].address);
}

Directive Nodes::directive_for(NodeId node, Duration round, std::span<const Traced> jobs,
                               const Concerns& concerns, std::uint64_t page_end) {
  Line& line = lines_[node];
  Directive directive{node, view().members[node].incarnation, line.serial, line.inventory, base_of(node)};
  if (line.version_sent != page_end) {
    line.version_sent = page_end;
    line.version_sent_in = round;
  }
  directive.orders = std::exchange(line.unsent, {});
  for (const Traced& traced : jobs) {
    if (!concerns(traced.status.id, node)) continue;
    const auto sent = std::ranges::find(line.cuts, traced.status.id, &CutsSent::job);
    directive.jobs[traced.status.id] = sent == line.cuts.end() ? 0 : sent->version;
    const std::uint32_t version = traced.pulse.pools.version;
    if (sent != line.cuts.end() && sent->version < version) *sent = {sent->job, version, round};
  }
  return directive;
}

// A definition is sent once, and again only if a later report shows that it did not arrive.
void Nodes::add_definitions(Pulse& pulse, const std::vector<Definition>& definitions) {
  std::size_t bytes = 0;
  for (Directive& directive : pulse.directives) {
    Line& line = lines_[directive.node];
    std::erase_if(line.definitions_sent_in, [&](const auto& sent) { return line.round >= sent.second; });
    if (line.serial == 0 || !view().alive(directive.node)) continue;
    for (const Definition& definition : definitions) {
      if (!definition.is_awaited_by(directive.node) || line.definitions_sent_in.contains(definition.job))
        continue;
      if (!pulse.definitions.contains(definition.job)) {
        if (bytes + definition.bytes->size() > definition_bytes_max) continue;
        bytes += definition.bytes->size();
        pulse.definitions[definition.job] = *definition.bytes;
      }
      directive.definitions.push_back(definition.job);
      line.definitions_sent_in[definition.job] = pulse.beat.round;
    }
  }
}

void Nodes::send_pulses(Beat beat, const Concerns& concerns, const std::vector<Definition>& definitions,
                        OrdersByNode orders, bool busy) {
  pace_.busy = busy;
  const Duration now = watch_.now();
  beat.epoch = epoch_;
  beat.round = now;
  beat.pace = pace_;
  beat.side = side();
  const CutFilter cuts(std::move(beat));
  owes_orders_ = false;
  // Calling the absent finds those that have lost track of the coordinator, even while etcd is down.
  const bool call = now - called_at_ > std::max<Duration>(500ms, 2 * pace_.beat());
  if (call) {
    called_at_ = now;
    ++calls_;
  }

  // Nodes that are pages behind get pulses of their own, and hold up no others.
  std::map<std::pair<NodeId, std::uint64_t>, std::vector<Directive>> by_relay;
  std::map<std::uint64_t, std::uint64_t> page_ends;
  const membership::Groups groups(lines_.size());
  for (std::size_t group = 0; group < groups.count(); ++group) {
    const NodeId gatherer = relays_of_group(view(), group)[0];
    std::vector<NodeId> addressed, silent;
    for (std::size_t rank = 0; rank < groups.size_of(group); ++rank) {
      const NodeId node = groups.node(group, rank);
      const bool spoke = now - lines_[node].reported_at < pace_.silence();
      (view().alive(node) || spoke ? addressed : silent).push_back(node);
      Orders& unsent = lines_[node].unsent;
      if (!view().alive(node)) unsent = {};
      auto given = orders.extract(node);
      add_to(unsent, given ? std::move(given.mapped()) : Orders());
    }
    if (call && !silent.empty()) addressed.push_back(silent[calls_ % silent.size()]);
    for (const NodeId node : addressed) {
      const bool is_called = call && !silent.empty() && node == addressed.back();
      const NodeId relay = is_called ? caller_of(node, gatherer) : relay_for(node, gatherer, now);
      if (!may_pulse(node, relay, now)) continue;
      lines_[node].calls += is_called ? 1 : 0;
      const auto [page, is_new] = page_ends.try_emplace(base_of(node));
      if (is_new) page->second = editor_.page_end(page->first);
      by_relay[{relay, page->second}].push_back(
          directive_for(node, now, cuts.without_cuts(), concerns, page->second));
    }
  }

  for (auto& [way, directives] : by_relay) {
    const std::uint64_t base = std::ranges::min_element(directives, {}, &Directive::base)->base;
    for (const Directive& directive : directives) lines_[directive.node].window.on_sent(now);
    Pulse pulse{.beat = cuts.beat_for(directives), .news = editor_.since(base)};
    pulse.directives = std::move(directives);
    add_definitions(pulse, definitions);
    links_.send(view().members[way.first].address, std::move(pulse));
  }
}

template <class Relayed>
void Nodes::send(Relayed message) {
  const Duration now = watch_.now();
  std::map<NodeId, std::vector<NodeId>> by_relay;
  for (const NodeId node : message.nodes) by_relay[relay_for(node, no_node, now)].push_back(node);
  for (auto& [relay, nodes] : by_relay) {
    message.nodes = std::move(nodes);
    links_.send(view().members[relay].address, message);
  }
}
template void Nodes::send(Filing);
template void Nodes::send(Listing);

Side Nodes::side() const {
  std::uint32_t count = 0;
  for (NodeId node = 0; node < facts_.size(); ++node) {
    // A full disk is tried again now and then, and has no fault meanwhile.
    if (view().alive(node) && facts_[node].status.disk.fault.empty() &&
        !view().members[node].has_useless_disk)
      ++count;
  }
  return {static_cast<std::uint32_t>(alive_), trouble().empty() ? count : std::min(count, 1U)};
}

bool Nodes::all_ready() const {
  for (NodeId node = 0; node < facts_.size(); ++node) {
    if (view().alive(node) && !facts_[node].status.ready && !lines_[node].lacks_only_backlog) return false;
  }
  return true;
}

bool Nodes::any_checking() const {
  const Duration now = watch_.now();
  for (NodeId node = 0; node < facts_.size(); ++node) {
    if (view().alive(node) && !facts_[node].status.ready &&
        (lines_[node].has_backlog || now - lines_[node].checking_since < checking_max) &&
        !facts_[node].steadiness.is_restless(now))
      return true;
  }
  return false;
}

bool Nodes::any_telling() const {
  const Duration now = watch_.now();
  for (NodeId node = 0; node < lines_.size(); ++node) {
    if (view().alive(node) && lines_[node].is_telling && facts_[node].as_of == 0s &&
        !facts_[node].steadiness.is_restless(now))
      return true;
  }
  return false;
}

bool Nodes::any_backlog() const {
  for (NodeId node = 0; node < lines_.size(); ++node)
    if (view().alive(node) && lines_[node].has_backlog) return true;
  return false;
}

std::string Nodes::trouble() const {
  std::vector<NodeId> living, writable;
  NodeId faulty = no_node;
  // Two nodes on different disks settle it, and nearly always the first two will do.
  for (NodeId node = 0; node < facts_.size(); ++node) {
    if (!view().stays(node)) continue;
    const bool sound = facts_[node].status.disk.fault.empty();
    if (!sound) faulty = node;
    if (living.empty() || view().members[node].disk != view().members[living[0]].disk) living.push_back(node);
    if (!sound) continue;
    if (!writable.empty() && store::stored_twice(view(), std::array{writable[0], node}, ring_.spread()))
      return "";
    writable.push_back(node);
  }
  if (living.size() < 2 && alive_ > ring_.size())
    return "too few nodes: results need two that are not draining; start more, or use `drain --undo`";
  if (living.size() < 2) {
    return fmt::format(
        "too few nodes: {} of {} can be reached, and results need two with their own data folders; "
        "start more",
        alive_, pace_.nodes);
  }
  if (faulty == no_node) return "";
  return fmt::format(
      "results cannot be stored on two disks: free some space, or delete a job; node {} ({}): {}", faulty,
      view().members[faulty].address, facts_[faulty].status.disk.fault);
}

void Nodes::sample_load() {
  const Duration now = watch_.now();
  if (now - sampled_at_ < 3 * pace_.beat()) return;
  const bool follows = now - sampled_at_ < 10 * pace_.beat();
  sampled_at_ = now;
  LoadHistory::Sample sample{.at = platform_.clock.calendar_seconds()};
  for (NodeId node = 0; node < facts_.size(); ++node) {
    const job::TimeSpent& spent = facts_[node].status.time_spent;
    const job::TimeSpent before = std::exchange(lines_[node].sampled, spent);
    const double interval = total(spent) - total(before), stepping = spent.stepping - before.stepping;
    const bool sensible = interval > 0 && stepping > 0;
    sample.stepping.push_back(
        static_cast<std::uint8_t>(sensible ? 100 * std::min(1.0, stepping / interval) : 0));
  }
  if (follows) load_.push_back(std::move(sample));
  if (load_.size() > load_samples_max) load_.pop_front();
}

}  // namespace tidewright::control
