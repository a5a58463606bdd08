#include "sim/trial/saboteur.hpp"

#include <fmt/format.h>

#include <numeric>
#include <ranges>

#include "control/route.hpp"
#include "membership/groups.hpp"

namespace tidewright::sim {
namespace {

constexpr Duration reaction_awaited = 2s;
constexpr std::array role_names = {
    "any node",  "several nodes",           "every node", "the coordinator", "a gatherer",
    "a stepper", "every holder of a chunk", "a group",    "a host"};

std::vector<Machine*> machines_of(const std::vector<User*>& users) {
  std::vector<Machine*> machines;
  for (const User* user : users) machines.push_back(&user->machine());
  return machines;
}

}  // namespace

Saboteur::Saboteur(World& world, Cluster& cluster, const Onlooker& onlooker, Durability& durability,
                   std::vector<User*> users, Findings& findings, Dice dice)
    : world_(world),
      cluster_(cluster),
      onlooker_(onlooker),
      durability_(durability),
      users_(std::move(users)),
      findings_(findings),
      dice_(dice),
      faults_(world, cluster, durability, machines_of(users_), dice_.fork()) {
  const std::size_t first = dice_.below(cluster.size());
  Victims others = choose(Role::everyone);
  std::erase(others, first);
  dice_.shuffle(others);
  spared_ = {first};
  spare_one_of(others);
}

// The first of those that are furthest from the spared: a job cannot end unless its copies can lie apart.
void Saboteur::spare_one_of(const Victims& nodes) {
  const auto nearness = [&](std::size_t node) {
    const node::Settings& one = cluster_.settings(node);
    int most = 0;
    for (const std::size_t spared : spared_) {
      const node::Settings& other = cluster_.settings(spared);
      most = std::max(most, (node == spared) + (one.host == other.host) * 2 +
                                (!one.zone.empty() && one.zone == other.zone));
    }
    return most;
  };
  spared_.push_back(std::ranges::min(nodes, {}, nearness));
}

// Each seed uses a few kinds of fault, again and again: that finds more than a little of everything.
void Saboteur::plan_storm(const Scenario& scenario) {
  const std::uint64_t steps = scenario.steps();
  if (std::ranges::any_of(scenario.errands,
                          [](const auto& each) { return each.job.submission.job.copies > 2; }))
    spare_one_of(choose(Role::everyone));
  cue_awaited_ = scenario.cue_awaited;
  steps_between_backups_ = steps / 3 + 1;
  std::vector<const Faults::Kind*> kinds(dice_.one_of({1, 2, 3, 3, 8}));
  for (const Faults::Kind*& kind : kinds) kind = &Faults::kinds()[dice_.below(Faults::kinds().size())];
  const bool some_last = dice_.chance(0.25);
  plan_.resize(dice_.chance(0.02) ? 0 : dice_.between(1, dice_.one_of({3, 10, 10, 25})));

  double progress = 0;
  for (Strike& strike : plan_) {
    const bool last = &strike == &plan_.back();
    strike.cue = dice_.one_of({Cue::progress, Cue::progress, Cue::progress, Cue::last_strike,
                               Cue::last_strike, dice_.one_of({Cue::new_view, Cue::new_coordinator})});
    if (&strike == &plan_.front()) {
      strike.cue = dice_.chance(0.8) ? Cue::progress : dice_.one_of({Cue::submission, Cue::new_coordinator});
    }
    if (last && dice_.chance(0.25)) strike.cue = Cue::done;
    // The last steps are favoured, since the race with "done" begins there.
    if (strike.cue == Cue::progress) progress += (1 - progress) * dice_.fraction() * (last ? 1.4 : 0.6);
    strike.at_step = std::clamp<std::uint64_t>(progress * steps, 1, std::max<std::uint64_t>(steps, 1));
    strike.delay = strike.cue == Cue::last_strike ? dice_.any_scale(1ms, 3s) : dice_.any_scale(10us, 200ms);
    if (strike.cue == Cue::done && dice_.chance(0.5)) strike.delay = {};
    strike.length = dice_.chance(0.03) ? 30s : dice_.any_scale(dice_.one_of({10ms, 1000ms}), 8s);
    strike.kind = dice_.one_of(kinds);
    strike.role = static_cast<Role>(dice_.below(static_cast<int>(Role::count)));
    if (dice_.chance(0.15)) strike.role = Role::coordinator;
    strike.lasting = some_last && strike.kind->may_last && dice_.chance(0.5);
  }
  // The first is the likeliest to meet a running job.
  if (scenario.long_fault > 0s && !plan_.empty()) {
    plan_[dice_.below(plan_.size())].length = dice_.between(0s, scenario.long_fault);
    plan_.front().length = scenario.long_fault;
    if (dice_.chance(0.4)) plan_.front().role = Role::everyone;
  }
  await_next();
}

void Saboteur::aim_at_cuts() {
  for (Strike& strike : plan_ | std::views::drop(next_)) {
    if (strike.cue == Cue::done || dice_.chance(0.5)) continue;
    strike.cue = Cue::new_cut;
    strike.delay = dice_.any_scale(10us, 30ms);
  }
}

void Saboteur::make_one_recur() {
  if (plan_.empty()) return;
  Strike& strike = plan_[dice_.chance(0.5) ? 0 : dice_.below(plan_.size())];
  strike.kind = &Faults::recurring_kinds()[dice_.below(Faults::recurring_kinds().size())];
  strike.lasting = true;
}

void Saboteur::watch_progress() {
  const std::uint64_t steps = cluster_.effort().steps;
  if (next_ == plan_.size()) return;
  if (steps >= back_up_at_step_) {
    back_up_at_step_ = steps + steps_between_backups_;
    faults_.back_up_drives();
  }
  if (steps >= plan_[next_].at_step) cue(Cue::progress);
}

void Saboteur::cue(Cue cue) {
  if (next_ < plan_.size() && plan_[next_].cue == cue) launch();
}

void Saboteur::await_next() {
  if (next_ == plan_.size()) return;
  const Cue cue = plan_[next_].cue;
  if (cue == Cue::last_strike) return launch();
  // A cue may never come, and a view or a coordinator changes soon after a strike or not at all.
  const bool reaction =
      next_ > 0 && (cue == Cue::new_view || cue == Cue::new_coordinator || cue == Cue::new_cut);
  world_.after(reaction ? reaction_awaited : cue_awaited_, [this, awaited = next_] {
    if (next_ == awaited) launch();
  });
}

void Saboteur::launch() {
  const Strike& strike = plan_[next_++];
  ++pending_;
  world_.after(strike.delay, [this, &strike] { deal(strike); });
  await_next();
}

void Saboteur::deal(const Strike& strike) {
  Victims victims = choose(strike.role);
  if (strike.lasting)
    std::erase_if(victims, [&](std::size_t node) { return std::ranges::count(spared_, node) > 0; });
  if (victims.empty()) {
    --pending_;
    return;
  }
  const std::string_view name = strike.kind->name, role = role_names[static_cast<int>(strike.role)];
  if (onlooker_.any_job_open() && cluster_.effort().steps > 0) {
    findings_.mark(fmt::format("running job hit by: {}", name));
    findings_.mark(fmt::format("running job hit in: {}", role));
    findings_.marks["seeds in which a running job was hit"] = 1;
  }
  on_strike();
  if (strike.lasting) findings_.mark("a fault was never undone");
  if (strike.cue == Cue::done && strike.role == Role::everyone) findings_.mark("every node was hit at done");

  std::vector<std::string> addresses;
  for (const std::size_t node : victims) addresses.push_back(cluster_.settings(node).address);
  const std::string what = fmt::format("{}: {} ({})", name, role, fmt::join(addresses, " "));
  world_.remark(fmt::format("FAULT {}{}", what, strike.lasting ? ", for good" : ""));
  const Faults::Undo undo = faults_.deal(*strike.kind, victims, strike.lasting);
  world_.after(strike.length, [this, undo, what, lasting = strike.lasting] {
    if (!lasting) world_.remark("UNDONE " + what);
    undo();
    --pending_;
  });
  if (dice_.chance(0.25)) harass_a_user();
}

void Saboteur::harass_a_user() {
  User* user = dice_.one_of(users_);
  Process* process = user->machine().running();
  if (!process || user->finished()) return;
  if (dice_.chance(0.3)) return process->network.reset_connections();
  findings_.mark("a client died");
  world_.remark("FAULT kill: " + user->machine().address);
  process->kill();
  world_.after(dice_.any_scale(1ms, 1s), [user] { user->start(); });
}

Victims Saboteur::choose(Role role) {
  Victims all(cluster_.size());
  std::iota(all.begin(), all.end(), 0);
  const membership::View& view = onlooker_.view();
  const membership::Groups groups(view.members.size());
  const std::size_t anyone = dice_.below(all.size());
  Victims chosen;
  switch (role) {
    case Role::everyone: return all;
    case Role::several:
      dice_.shuffle(all);
      all.resize(dice_.between(1, all.size() - 1));
      return all;
    case Role::coordinator:
      if (const auto lead = cluster_.index_of(onlooker_.lead())) chosen = {*lead};
      break;
    case Role::gatherer:
      if (groups.count() > 0)
        chosen = by_id({control::relays_of_group(view, dice_.below(groups.count()))[0]});
      break;
    case Role::stepper: return {cluster_.last_to_step()};
    case Role::holders: chosen = holders_of_a_chunk(); break;
    case Role::group:
      if (groups.count() > 0) {
        const std::size_t group = dice_.below(groups.count());
        std::vector<NodeId> nodes(groups.size_of(group));
        std::iota(nodes.begin(), nodes.end(), groups.node(group, 0));
        chosen = by_id(nodes);
      }
      break;
    case Role::host:
      std::erase_if(all, [&](std::size_t node) {
        return cluster_.settings(node).host != cluster_.settings(anyone).host;
      });
      return all;
    default: break;
  }
  return chosen.empty() ? Victims{anyone} : chosen;
}

Victims Saboteur::by_id(const std::vector<NodeId>& nodes) const {
  Victims victims;
  for (const NodeId node : nodes) {
    if (node != no_node) victims.push_back(cluster_.index_of(onlooker_.view().members[node].address).value());
  }
  return victims;
}

// One of them is its shard's home, if that is still being traced.
Victims Saboteur::holders_of_a_chunk() {
  std::map<store::ChunkKey, Victims> holders;
  for (std::size_t node = 0; node < cluster_.size(); ++node) {
    for (const store::ChunkKey& key : durability_.chunks_on(node)) holders[key].push_back(node);
  }
  return holders.empty() ? Victims{} : std::next(holders.begin(), dice_.below(holders.size()))->second;
}

}  // namespace tidewright::sim
