#include "traversal/dispatcher.hpp"

#include <cmath>
#include <numbers>
#include <set>

#include "base/delta_packing.hpp"
#include "physics/visits/outcomes.hpp"
#include "traversal/messages.hpp"

namespace tidewright::traversal {
namespace {

constexpr std::size_t message_body_bytes = 64 * KiB;  // or one particle, if that is larger
constexpr double batch_ns_max = 2e6;                  // of work, so that a crowd is routed a part at a time
constexpr std::size_t placed_bytes_max = 2 * MiB;     // in one turn of the event loop
constexpr std::uint32_t born_windows_ahead = 4;
// The work in a stolen queue, over the load of its brick.
constexpr double stolen_loads_min = 2, stolen_fetches_min = 3;
constexpr std::chrono::seconds answer_awaited{1};
// In all the nodes' reports together, and the bounds for one.
constexpr std::size_t reported_bricks = 16384, reported_bricks_min = 16, reported_bricks_max = 256;
constexpr std::size_t reported_owned_bricks = 32768, reported_owned_bricks_max = 2048;

void in_pieces(ByteView items, std::size_t item_bytes, std::size_t items_max, auto&& visit) {
  const std::size_t piece_bytes =
      std::clamp<std::size_t>(message_body_bytes / item_bytes, 1, items_max) * item_bytes;
  for (std::size_t at = 0; at < items.size(); at += piece_bytes)
    visit(items.subspan(at, std::min(piece_bytes, items.size() - at)));
}

bool always(QueueKey) { return true; }

}  // namespace

Dispatcher::Dispatcher(const Kit& kit, platform::Platform platform, exchange::Exchange& exchange,
                       Scheduler& scheduler, Costs& costs, unsigned threads)
    : kit_(kit),
      clock_(platform.clock),
      log_(platform.log),
      exchange_(exchange),
      scheduler_(scheduler),
      costs_(costs),
      threads_(threads),
      router_(*kit.job, exchange, platform.random, kit.load_ns() / 1000),
      busy_at_(clock_.now()) {}

void Dispatcher::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  self_ = self;
  unconfirmed_.set_view(view, self, displaced_);
  const bool turns_slow = std::exchange(is_present_, view->present(self)) && !is_present_;
  router_.set_view(std::move(view), self);
  scheduler_.set_nodes(nodes());
  if (turns_slow && kit_.from_files()) pass_on(true);
}

void Dispatcher::hear(const job::Pulse& pulse) {
  unconfirmed_.forget_confirmed();
  cluster_frontier_ = pulse.occupancy.frontier();
  const job::PoolNews& news = pulse.pools;
  if (news.sector) {
    router_.set_pools(news.joined, *news.sector);
    if (std::exchange(sector_, news.sector) != news.sector) scheduler_.set_sector(*news.sector);
    scheduler_.set_nodes(nodes());
  }
  const job::PoolNews::Pool own =
      router_.own_pool() < news.pools.size() ? news.pools[router_.own_pool()] : job::PoolNews::Pool{survey_};
  may_steal_ = own.settled;
  // Loads are weighed against steps, whose times include the wait for a core.
  if (scheduler_.generates_on_shared_core()) router_.set_load_us(kit_.load_ns() / 1000 * costs_.crowding());
  // A survey late, so that the next one surely finds the particles at one end or the other.
  if (std::exchange(survey_, own.survey) != own.survey) {
    const platform::Instant delivered = std::exchange(delivered_until_, exchange_.delivered_until());
    std::erase_if(sent_, [&](const auto& entry) { return entry.second < delivered; });
  }

  if (news.since <= cut_version_) {
    for (const job::Cut& cut : news.cuts)
      if (cut.version > cut_version_) take_cut(cut);
    cut_version_ = std::max(cut_version_, news.version);
  }
  early_.take_if(always,
                 [&](QueueKey key, Pile particles) { scheduler_.queues().adopt(key, std::move(particles)); });
}

// It moves the particles of its own members, and no others.
void Dispatcher::take_cut(const job::Cut& cut) {
  router_.set_cut(cut);
  scheduler_.set_spans(router_.ownerships(), cut.passed_over);
  scheduler_.queues().take_if(
      [&](QueueKey key) { return !key.stays_home && cut.trees.contains(key.member); },
      [&](QueueKey key, Pile particles) { displaced_.adopt(key, std::move(particles)); });
  if (cut.pool != router_.own_pool()) return;
  if (kit_.job->field.members > 1) scheduler_.set_starting_line(cluster_frontier_);
  stepped_s_at_cut_ = costs_.stepped_s();
  busy_at_ = displaced_at_ = clock_.now();
  dealing_ = true;
}

void Dispatcher::take_released(std::vector<Released> released) {
  for (auto& [key, unborn, particles] : released)
    (key.stays_home ? scheduler_.queues() : unborn ? unborn_ : released_).adopt(key, std::move(particles));
}

void Dispatcher::take_message(ByteView message) {
  if (message.size() <= sizeof(ParticlesHead)) return;
  const auto head = load<ParticlesHead>(message.data());
  ByteView particles = message.subspan(sizeof head);
  if (head.unpacked_bytes > 0) {
    if (head.unpacked_bytes > message_body_bytes) return;
    const std::span unpacked = physics::room_in(packing_room_, head.unpacked_bytes);
    if (!unpack_deltas(std::exchange(particles, unpacked), unpacked)) return;
  }
  if (head.window >= kit_.windows.count() || head.member >= kit_.job->field.members ||
      head.brick >= kit_.bricks.count() || particles.size() % kit_.particle_bytes != 0)
    return;
  const QueueKey key{head.window, head.member, head.brick, false, head.is_copy != 0};
  costs_.hear(key.member, key.brick, {head.visit_ns, head.step_ns});
  router_.note_arrival(batch_of(key, particles.size()));
  // Only what was sent under an older cut is passed on, so nothing goes round in circles.
  const std::uint32_t cut = router_.cut_version(head.member);
  (head.cut > cut ? early_ : head.cut < cut ? displaced_ : scheduler_.queues()).add(key, particles);
}

placement::Router::Batch Dispatcher::batch_of(QueueKey key, std::size_t bytes) const {
  const std::size_t particles = bytes / kit_.particle_bytes;
  return {key.member, key.window, key.brick, particles,
          static_cast<double>(particles) * costs_.of(key.member, key.brick).visit_ns / 1000};
}

void Dispatcher::send(NodeId to, QueueKey key, ByteView particles) {
  on_send(particles);
  const Costs::Cost cost = costs_.measured(key.member, key.brick);
  ParticlesHead head{kit_.id,       key.window,   key.member, key.brick, router_.cut_version(key.member),
                     cost.visit_ns, cost.step_ns, key.is_copy};
  const double work_us = batch_of(key, particles.size()).work_us / threads_;
  exchange_.add_work(to, static_cast<std::uint32_t>(std::min(work_us + 1, 1e8)));
  in_pieces(particles, kit_.particle_bytes, particles.size(), [&](ByteView piece) {
    const std::optional<ByteView> packed = pack_deltas(piece, kit_.particle_bytes, packing_room_);
    head.unpacked_bytes = packed ? piece.size() : 0;
    exchange_.send(to, exchange::Topic::particles, bytes_of(head), packed.value_or(piece));
  });
  note_sent({key.member, key.window, key.is_copy});
  unconfirmed_.add(to, key, particles, clock_.now());
}

void Dispatcher::send_results(NodeId home, const ledger::BundleHead& head, exchange::Body items) {
  exchange_.send(home, exchange::Topic::results, bytes_of(ResultsHead{kit_.id, head}), items);
}

void Dispatcher::take_departures(Bins& bins, QueueKey from, std::uint32_t cut) {
  const bool displaced = cut < router_.cut_version(from.member) && !from.stays_home;
  Queues& queues = displaced ? displaced_ : scheduler_.queues();
  std::vector<ByteView> kept;
  for (Bins::Bin& bin : bins) {
    const auto to = Departure::of(bin.key);
    const QueueKey key{to.window, from.member, to.brick, from.stays_home, from.is_copy};
    const double visit_ns = costs_.of(key.member, key.brick).visit_ns;
    std::size_t kept_bytes = 0;
    kept.clear();
    in_pieces(bin.contents(), kit_.particle_bytes,
              static_cast<std::size_t>(std::max(batch_ns_max / visit_ns, 4.0)), [&](ByteView piece) {
                const placement::Router::Batch batch = batch_of(key, piece.size());
                const NodeId node =
                    displaced || from.stays_home || scheduler_.are_in_one_stage(from.window, key.window)
                        ? self_
                        : router_.choose(
                              batch, {scheduler_.backlog_ns() / 1000 / threads_, scheduler_.may_load_more()});
                if (node != self_) {
                  counts_.hops += batch.particles;
                  costs_.note_hops(key.member, static_cast<double>(batch.particles));
                  return send(node, key, piece);
                }
                kept.push_back(piece);
                kept_bytes += piece.size();
                scheduler_.add_backlog(batch.work_us * 1000);
              });
    if (kept_bytes == bin.used && bin.is_worth_taking()) {
      queues.adopt(key, bin.take());
      continue;
    }
    for (const ByteView piece : kept) queues.add(key, piece);
  }
}

// Particles that are released much later would mislead the cut, and be moved by every cut until then.
void Dispatcher::bring_forth() {
  if (unborn_.empty()) return;
  const platform::Instant now = clock_.now();
  if (!scheduler_.is_empty() || !released_.empty()) busy_at_ = now;
  const bool idle = now - busy_at_ > 2 * exchange_.batch_delay() && cut_version_ > 0;
  if (idle) busy_at_ = now;

  const auto here = scheduler_.oldest_windows();
  const auto last_due = [&](std::uint32_t member, std::uint32_t oldest_unborn) {
    const auto own = here.find(member);
    const auto nearby = exchange_.oldest_window_nearby(scheduler_.tag_of(member));
    const auto everywhere = cluster_frontier_.find(member);
    std::uint32_t horizon = own != here.end() ? own->second : nearby ? *nearby : idle ? oldest_unborn : 0;
    // A node that went by its own particles alone would run on into the future, and flood the others.
    horizon = std::min(horizon, nearby.value_or(horizon));
    if (everywhere != cluster_frontier_.end())
      horizon = std::max(horizon, kit_.windows.containing(everywhere->second));
    return horizon + born_windows_ahead;
  };
  unborn_.take_until(last_due, [&](QueueKey key, Pile particles) {
    if (key.brick == any_brick) return sort_by_brick(kit_, key, std::move(particles), released_);
    released_.adopt(key, std::move(particles));
  });
}

void Dispatcher::place_from(Queues& pool, bool are_hops) {
  std::size_t placed_bytes = 0;
  Bytes room;
  for (auto next = pool.begin();
       next != pool.end() && placed_bytes < placed_bytes_max && !exchange_.crowded();) {
    const QueueKey key = next->first;
    const bool whole = next->second.particles.bytes() <= placed_bytes_max;
    const auto queue = whole || !router_.has_blocks(key.member) ? next++ : next;
    if (!router_.has_blocks(key.member)) continue;
    Pile pile = pool.take(queue, placed_bytes_max - (whole ? 0 : placed_bytes_max % kit_.particle_bytes));
    const auto parts = router_.deal(batch_of(key, pile.bytes()), are_hops);
    if (parts.front().node == self_) {
      scheduler_.queues().adopt(key, std::move(pile));
      continue;
    }
    placed_bytes += pile.bytes();
    ByteView rest = pile.joined(room);
    for (const auto [node, particles] : parts) {
      const ByteView part = rest.first(particles * kit_.particle_bytes);
      rest = rest.subspan(part.size());
      node == self_ ? scheduler_.queues().add(key, part) : send(node, key, part);
      if (node == self_ || !are_hops) continue;
      counts_.hops += particles;
      counts_.hops_by_cuts += particles;
    }
  }
}

void Dispatcher::place() {
  bring_forth();
  dealing_ &= !released_.empty();
  if (dealing_ || !displaced_.empty()) displaced_at_ = clock_.now();
  place_from(displaced_, true);
  place_from(released_, false);
}

// A thief asks one node at a time. When busy nodes gave unasked, a hundred of them buried the same idle one.
void Dispatcher::steal() {
  const platform::Instant now = clock_.now();
  if (now < next_theft_ || !displaced_.empty()) return;
  next_theft_ = now + exchange_.batch_delay();
  const double backlog_us = scheduler_.backlog_ns() / 1000 / threads_;
  const bool has_settled =
      may_steal_ ||
      (kit_.from_files() && platform::seconds(now - displaced_at_) > kit_.job->plan.grid.settling_s &&
       cut_version_ > 0);
  const NodeId victim = has_settled ? router_.find_victim(backlog_us, threads_) : no_node;
  if (victim == no_node) return;
  next_theft_ = now + answer_awaited;
  exchange_.send(victim, exchange::Topic::stealing,
                 bytes_of(Steal{kit_.id, static_cast<float>(backlog_us), 0}), {});
}

void Dispatcher::take_steal(NodeId from, ByteView message) {
  if (message.size() != sizeof(Steal)) return;
  const auto steal = load<Steal>(message.data());
  if (steal.is_answer != 0) {
    next_theft_ = clock_.now() + exchange_.batch_delay();
    return;
  }
  // Near the end, the particles would be done here before the thief had their wind.
  const bool has_time = scheduler_.left_ns() / threads_ >= kit_.job->plan.grid.settling_s * 1e9 / 2;
  const double backlog_ns = scheduler_.backlog_ns();
  const double kept_ns =
      backlog_ns -
      1000.0 * threads_ * router_.spare_us(backlog_ns / 1000 / threads_, steal.backlog_us, threads_);
  const double stolen_ns_min = (kit_.from_files() ? stolen_fetches_min : stolen_loads_min) * kit_.load_ns();
  Bytes room;
  while (has_time && scheduler_.backlog_ns() > kept_ns && !exchange_.crowded()) {
    const auto stolen = scheduler_.take_spare(scheduler_.backlog_ns() - kept_ns, stolen_ns_min);
    if (!stolen) break;
    send(from, stolen->queue, stolen->particles.joined(room));
    counts_.hops += stolen->particles.bytes() / kit_.particle_bytes;
    counts_.hops_by_theft += stolen->particles.bytes() / kit_.particle_bytes;
  }
  exchange_.send(from, exchange::Topic::stealing, bytes_of(Steal{kit_.id, 0, 1}), {});
}

void Dispatcher::pass_on(bool is_home) {
  scheduler_.queues().take_if(
      [&](QueueKey key) { return router_.is_left_out(key.member) && !(key.stays_home && is_home); },
      [&](QueueKey key, Pile particles) {
        if (key.stays_home) return note_dropped(particles.bytes(), "it cannot step them, and is no home");
        displaced_.adopt(key, std::move(particles));
      });
}

void Dispatcher::note_dropped(std::size_t bytes, const char* why) {
  if (dropped_.add(bytes / kit_.particle_bytes, clock_.now()))
    log_.info("job {:016x}: dropped particles, since {}; {} so far", kit_.id, why, dropped_.count());
}

void Dispatcher::drop(const std::function<bool(std::uint32_t)>& is_wanted, const char* why) {
  const std::size_t before = waiting_bytes();
  for (Queues* pool : {&displaced_, &early_, &scheduler_.queues()})
    pool->take_if([&](QueueKey key) { return is_wanted(key.member); }, [](QueueKey, const Pile&) {});
  note_dropped(before - waiting_bytes(), why);
}

void Dispatcher::shed(std::size_t bytes) {
  bytes = divide_up(bytes, kit_.particle_bytes) * kit_.particle_bytes;
  const std::size_t before = waiting_bytes();
  for (Queues* pool : {&early_, &displaced_, &scheduler_.queues()}) bytes -= pool->shed(bytes);
  note_dropped(before - waiting_bytes(), "its particle memory is full");
}

job::Occupancy Dispatcher::occupancy(const std::multiset<Source>& unsent) const {
  job::Occupancy occupancy;
  std::optional<Source> added;
  const auto add = [&](Source at) {
    if (std::exchange(added, at) == at) return;
    const Step first = kit_.windows.begin(at.window);
    occupancy.add(at.member, {first, std::max(kit_.windows.end(at.window), first + 1) - 1}, at.is_copy);
  };
  for (const Queues* pool : {&unborn_, &released_, &displaced_, &early_, &std::as_const(scheduler_).queues()})
    for (const auto& [key, queue] : *pool) add({key.member, key.window, key.is_copy});
  for (const auto& [key, particles] : scheduler_.being_stepped()) add({key.member, key.window, key.is_copy});
  for (const auto& [source, sent_at] : sent_) add(source);
  for (const Source source : unsent) add(source);
  return occupancy;
}

job::Workload Dispatcher::workload() const {
  job::Workload workload{
      .cut = cut_version_,
      .settled = !dealing_ && displaced_.empty() && exchange_.delivered_until() >= displaced_at_,
      .stepping_s = static_cast<float>(costs_.stepped_s() - stepped_s_at_cut_),
      .straying_s = static_cast<float>(router_.strays() * kit_.load_ns() * costs_.crowding() / 1e9)};
  const auto loading_s = [&](std::uint32_t window) {
    return static_cast<float>((kit_.windows.count() - window) * kit_.load_ns() * costs_.crowding() / 1e9);
  };
  const auto add = [&](QueueKey key, std::size_t particles) {
    if (key.stays_home) return;
    const auto count = static_cast<float>(particles);
    const auto steps = static_cast<float>(kit_.job->timeline.steps - kit_.windows.begin(key.window));
    job::MemberWork& work = workload.members[key.member];
    work.particles += count;
    work.windows_left = std::max(work.windows_left, kit_.windows.count() - key.window);
    work.loading_s = std::max(work.loading_s, loading_s(key.window));
    work.unplaced = !router_.has_blocks(key.member);
    work.step_ns = costs_.usual_step_ns(key.member);
    const float step_ns = kit_.from_files() ? costs_.proven_step_ns(key.member, key.brick)
                                            : costs_.lasting_step_ns(key.member, key.brick);
    work.bricks.push_back({key.brick, count * steps * step_ns / 1e9F});
    workload.moving_s += count * static_cast<float>(static_cast<double>(kit_.particle_bytes) * sent_byte_ns *
                                                    costs_.crowding() / 1e9);
  };
  for (const Queues* pool : {&released_, &displaced_, &early_, &std::as_const(scheduler_).queues()})
    for (const auto& [key, queue] : *pool) add(key, queue.particles.bytes() / kit_.particle_bytes);
  for (const auto& [key, particles] : scheduler_.being_stepped()) add(key, particles);
  if (kit_.from_files()) {
    costs_.complete(
        workload.members, Costs::Summary::heaviest,
        std::clamp(reported_owned_bricks / nodes(), reported_bricks_min, reported_owned_bricks_max),
        std::fmod(self_ * std::numbers::phi, 1));
  } else {
    // A member's last few particles may lie in all its bricks. To load those is then most of its work.
    std::set<std::pair<std::uint32_t, field::BrickIndex>> loaded;
    for (const auto& [key, queue] : std::as_const(scheduler_).queues())
      if (!key.stays_home && loaded.emplace(key.member, key.brick).second)
        workload.members[key.member].bricks.push_back({key.brick, loading_s(key.window)});
    costs_.complete(workload.members, Costs::Summary::merged,
                    std::clamp(reported_bricks / nodes(), reported_bricks_min, reported_bricks_max));
  }
  // The system lets idle nodes go first, so they would seem fast. A node that reports no steps is not timed.
  if (scheduler_.generates_on_shared_core() || (kit_.from_files() && costs_.is_busy_with_costly_bricks()))
    for (auto& [member, work] : workload.members) work.steps = 0;
  workload.sector = sector_;
  return workload;
}

}  // namespace tidewright::traversal
