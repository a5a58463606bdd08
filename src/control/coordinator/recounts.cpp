#include "control/coordinator/recounts.hpp"

namespace tidewright::control {
namespace {

// Nodes do not answer a survey at the same instant, so a particle that hops can slip through one.
constexpr std::uint32_t deserted_surveys_min = 3;
// But a leg that a known loss has touched is expected not to balance, and one whole survey will do. The first
// may have begun before the leg was deserted.
constexpr std::uint32_t deserted_surveys_after_a_loss = 2;
constexpr Duration quiet_min = 300ms;
// A leg that was spoilt this often is stepped where it is released, so that no link can lose its particles.
// Every other such attempt does without what the nodes have kept, which may not be getting through either.
constexpr std::uint32_t attempts_before_staying = 3;
constexpr std::size_t counters_min = 8;  // for one member, if there are so many nodes

}  // namespace

void Recounts::report(NodeId node, const std::vector<job::SumProgress>& homes) {
  if (homes.empty())
    reported_.erase(node);
  else
    reported_[node] = homes;
}

void Recounts::note_refused(const std::map<std::uint32_t, std::uint32_t>& serials) {
  for (const auto& [member, serial] : serials) {
    const auto state = members_.find(member);
    if (state != members_.end() && state->second.recount.serial == serial) state->second.is_refused = true;
  }
}

std::map<std::uint32_t, Recounts::HomesByPart> Recounts::living_homes(const membership::View& view) const {
  std::map<std::uint32_t, HomesByPart> found;
  for (const auto& [node, homes] : reported_) {
    for (const job::SumProgress& progress : homes) {
      if (!view.alive(node) || progress.shard < outline_.particle_shards() ||
          progress.shard >= outline_.shards())
        continue;
      const std::uint32_t member = outline_.member_of_shard(progress.shard);
      found[member].try_emplace(progress.shard - outline_.sum_shard(member, 0), Home{node, progress});
    }
  }
  return found;
}

bool Recounts::is_finished(std::uint32_t member, std::uint32_t part, const Catalog& catalog) const {
  return catalog.cover(outline_.sum_shard(member, part)).first_missing == outline_.legs();
}

std::map<std::uint32_t, job::Summing> Recounts::summing(const Catalog& catalog,
                                                        const membership::View& view) const {
  std::map<std::uint32_t, job::Summing> all;
  for (const auto& [member, homes] : living_homes(view)) {
    job::Summing& summing = all[member];
    summing.stored_until = outline_.legs();
    for (std::uint32_t part = 0; part < outline_.plan.sum_parts; ++part) {
      const Catalog::Cover& cover = catalog.cover(outline_.sum_shard(member, part));
      summing.stored_until = std::min({summing.stored_until, cover.first_missing, cover.first_single});
      // It may have begun while the holders of later legs were away.
      if (homes.contains(part))
        summing.stored_until = std::min(summing.stored_until, homes.at(part).progress.leg);
      summing.homes.push_back(homes.contains(part)                 ? homes.at(part).node
                              : is_finished(member, part, catalog) ? job::Summing::finished
                                                                   : no_node);
    }
    const auto state = members_.find(member);
    if (state == members_.end()) continue;
    summing.recount = state->second.recount;
    if (state->second.awaits_ends) summing.counters = state->second.counters;
  }
  return all;
}

bool Recounts::is_due(std::uint32_t member, const HomesByPart& homes, const Catalog& catalog,
                      const Census& census, const Survey& survey) {
  Member& state = members_[member];
  const Survey::Pool pool = survey.of(member);
  if (pool.is_calling_roll && survey.foremost.contains(member))
    state.spoilt_until = std::max(state.spoilt_until, outline_.leg_of(survey.foremost.at(member)) + 1);
  std::uint32_t leg = outline_.legs(), news = 0;
  for (const auto& [part, home] : homes) leg = std::min(leg, home.progress.leg);
  for (const auto& [part, home] : homes)
    news += home.progress.leg == leg ? home.progress.news + home.node + 1 : 0;
  const bool is_being_recounted = state.recount.covers(leg);
  if (std::exchange(state.leg, leg) != leg) state.attempts = state.silences = state.news = 0;
  // An attempt that a loss spoils has made good all the rest, so the next needs no more caution.
  const auto is_lost = [&](NodeId node) { return !census.view.alive(node) && !census.is_restless(node); };
  if (state.attempts > 0 && std::ranges::any_of(state.alive, is_lost)) {
    --state.attempts;
    state.alive.clear();
    if (state.awaits_ends) state.orders_left = 0;  // no copies are out yet, so it begins anew at once
  }
  if (!is_being_recounted) {
    state.orders_left = 0;
    state.awaits_ends = false;
  }

  bool is_ripe = leg < outline_.legs() && state.orders_left == 0;
  for (std::uint32_t part = 0; is_ripe && part < outline_.plan.sum_parts; ++part)
    is_ripe = homes.contains(part) || is_finished(member, part, catalog);
  std::uint32_t stored_until = outline_.legs();
  for (std::uint32_t nth = 0; is_ripe && nth < outline_.shards_per_member(); ++nth) {
    stored_until =
        std::min(stored_until, catalog.cover(member * outline_.shards_per_member() + nth).first_missing);
    is_ripe = stored_until > leg;
  }
  // A home that is far behind need not wait again for each leg.
  if (is_ripe && (state.awaits_ends || (!is_being_recounted && leg < state.deserted_until))) return true;
  const bool is_quiet = std::exchange(state.news, news) == news && is_ripe;
  if (!is_quiet) state.quiet_since = census.now;

  const auto oldest = survey.frontier.find(member);
  if (!is_quiet || (oldest != survey.frontier.end() && outline_.leg_of(oldest->second) <= leg)) {
    state.deserted_from_survey = pool.number;
    state.deserted_since = census.now;
  }
  const int backoff = 1 << std::min<std::uint32_t>(state.attempts, 5);
  // Nodes send sums only when they leave a leg, so homes hear nothing of a long one that is going well.
  const bool forsaken =
      std::min(census.now - state.quiet_since, survey.still) >= job::stillness_borne(state.silences);
  state.silences += forsaken ? 1 : 0;
  // Surveys wait for every late node of the pool, so no other allowance is made for lateness.
  const std::uint32_t surveys = pool.number - state.deserted_from_survey;
  const bool is_explained = leg < state.spoilt_until && !pool.is_calling_roll && state.attempts == 0;
  const bool due =
      forsaken || (is_explained && surveys >= deserted_surveys_after_a_loss) ||
      (surveys >= deserted_surveys_min && census.now - state.deserted_since >= quiet_min * backoff);
  if (due)
    state.deserted_until = std::min(
        stored_until, oldest == survey.frontier.end() ? stored_until : outline_.leg_of(oldest->second));
  return due;
}

// One lost shard spoils a whole attempt, so a node that keeps restarting must have no part in it.
std::vector<NodeId> Recounts::able_to_count(const Census& census) const {
  std::vector<NodeId> present, steady;
  for (NodeId node = 0; node < census.view.members.size(); ++node) {
    if (!census.view.present(node) || !census.is_in_sector(node)) continue;
    present.push_back(node);
    if (census.nodes[node].joined_at <= first_due_at_.value_or(census.now)) steady.push_back(node);
  }
  if (present.empty()) {
    for (NodeId node = 0; node < census.view.members.size(); ++node)
      if (census.view.alive(node) && census.is_in_sector(node)) present.push_back(node);
  }
  return 2 * steady.size() >= present.size() ? steady : present;
}

// In orders. Members share the nodes' room.
std::uint32_t Recounts::wave_size(const Census& census, std::size_t members) const {
  return std::max<std::size_t>(able_to_count(census).size() * outline_.plan.recount_shards / members, 1);
}

bool Recounts::has_wave_passed(std::uint32_t member, const Census& census, const Survey& survey) const {
  const Member& state = members_.at(member);
  const auto oldest = survey.frontier.find(member);
  const std::uint32_t last = state.awaits_ends ? state.recount.leg + state.recount.legs - 1 : state.leg;
  if (oldest == survey.frontier.end() || outline_.leg_of(oldest->second) > last)
    return survey.of(member).number - state.wave_survey >=
           2;  // the first may have begun before its orders came
  return std::min(census.now - state.wave_at, survey.still) >= job::stillness_borne(0);
}

bool Recounts::awaits_short_wave(const Census& census) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    const Member& state = entry.second;
    return state.orders_left > 0 && state.wave_left == 0 && census.now - state.wave_at < census.pace.beat();
  });
}

void Recounts::begin(std::uint32_t member, const HomesByPart& homes, std::size_t members,
                     const Census& census, const Survey& survey) {
  Member& state = members_[member];
  if (!first_due_at_) first_due_at_ = census.now;
  const bool was_refused = std::exchange(state.is_refused, false) && state.recount.covers(state.leg);
  const bool is_afresh = was_refused ||
                         (state.attempts >= attempts_before_staying && state.attempts % 2 == 1) ||
                         outline_.plan.leg_steps > job::Recount::corrected_steps_max;
  std::uint32_t serial = state.recount.serial, legs = 1;
  for (const auto& [part, home] : homes) {
    serial = std::max(serial, home.progress.serial);
    if (home.progress.leg == state.leg && state.attempts < attempts_before_staying)
      legs = std::max(legs, home.progress.legs);
  }
  const std::uint32_t deserted = std::max(state.deserted_until, state.leg) - state.leg;
  // Several legs go in one wave or not at all, since the later may be held until the first balances.
  const std::uint32_t fit = wave_size(census, members) / outline_.shards_per_member();
  state.recount = {state.leg, std::max(std::min({legs, deserted, fit, outline_.plan.recount_legs}), 1U),
                   serial + 1, is_afresh};
  ++state.attempts;
  state.orders_left = state.recount.legs * outline_.shards_per_member();
  state.awaits_ends = true;
  state.wave_left = 0;
  state.wave_survey = survey.of(member).number;
  state.wave_at = census.now;

  state.alive.clear();
  for (NodeId node = 0; node < census.view.members.size(); ++node)
    if (census.view.alive(node)) state.alive.push_back(node);
  const std::vector<NodeId> able = able_to_count(census);
  const std::size_t count = std::min<std::size_t>(
      {std::max(able.size() / members, counters_min), able.size(), outline_.shards_per_member()});
  state.counters.clear();
  for (std::size_t nth = 0; nth < count; ++nth)
    state.counters.push_back(able[(member * count + nth + serial) % able.size()]);
  log_.info(
      "job {}: the sums of member {} do not balance in leg {}, so it is counted again {}, with {} after it",
      job_id_text(id_), member, state.leg, is_afresh ? "whole" : "where steps were lost",
      state.recount.legs - 1);
}

void Recounts::reconcile(const Catalog& catalog, const Census& census, const Survey& survey,
                         const SeedSource& seeds, OrdersByNode& orders) {
  const std::map<std::uint32_t, HomesByPart> summed = living_homes(census.view);
  for (const auto& [member, homes] : summed) {
    if (is_due(member, homes, catalog, census, survey)) begin(member, homes, summed.size(), census, survey);
    Member& state = members_[member];
    if (state.orders_left == 0 || (state.wave_left == 0 && !has_wave_passed(member, census, survey)))
      continue;
    if (state.wave_left == 0) state.wave_left = wave_size(census, summed.size());
    state.awaits_ends = false;
    state.wave_survey = survey.of(member).number;
    state.wave_at = census.now;
    order(member, catalog, census, seeds, orders);
  }
}

void Recounts::order(std::uint32_t member, const Catalog& catalog, const Census& census,
                     const SeedSource& seeds, OrdersByNode& orders) {
  Member& state = members_[member];
  const std::uint32_t serial = state.recount.serial, shards = outline_.shards_per_member();
  for (; state.orders_left > 0 && state.wave_left > 0; --state.orders_left, --state.wave_left) {
    const std::uint32_t nth = state.recount.legs * shards - state.orders_left;
    const std::uint32_t shard = member * shards + nth % shards, leg = state.recount.leg + nth / shards;
    ledger::TraceOrder order{.job = id_,
                             .shard = shard,
                             .first_leg = leg,
                             .end_leg = leg + 1,
                             .recount = serial,
                             .stays_home = state.attempts > attempts_before_staying};
    if (outline_.seeding.listed) {
      auto holders = seeds(shard);
      if (!holders) return;
      order.seed_holders = std::move(*holders);
    }
    for (Catalog::Stretch& stretch : catalog.stretches(shard, census.view, census.spread()))
      if (stretch.first_leg < leg && leg <= stretch.end_leg) order.holders = std::move(stretch.holders);
    const NodeId counter = state.counters[nth % shards % state.counters.size()];
    if (census.view.alive(counter)) orders[counter].trace.push_back(std::move(order));
  }
}

}  // namespace tidewright::control
