#include "store/repairer.hpp"

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t orders_max = 1024;
// A disk that has shown damage answers only after reading a chunk back, so this bounds the rate of tiny ones.
constexpr std::size_t flights_max = 128;
constexpr std::size_t top_up_bytes_max = 4 * MiB;  // in flight
constexpr auto spare_rest_each_kib = 250us;        // 4 MiB a second
// While jobs run, a rest is also this many times as long as the copy took, so busy disks get the longest.
constexpr int spare_rest_while_tracing = 4;
constexpr auto spare_rest_while_tracing_max = 5s;
constexpr auto tracing_lasts = 3s;
constexpr auto standing_order_lasts = 2500ms;

}  // namespace

Repairer::Repairer(platform::Clock& clock, const Shelf& shelf, Courier& courier, std::size_t flying_bytes_max)
    : clock_(clock),
      shelf_(shelf),
      courier_(courier),
      flying_bytes_max_(flying_bytes_max),
      rest_(clock.alarm([this] { advance(); })) {}

void Repairer::set_view(std::shared_ptr<const membership::View> view) { view_ = std::move(view); }

// The coordinator tries one target after another, and cannot tell an order that failed from one that waits.
// If all were carried out, a long queue would fill every disk.
void Repairer::copy(const CopyOrder& order) {
  std::deque<Task>& tasks = order.spare ? spare_ : order.top_up ? top_ups_ : urgent_;
  const auto same = std::ranges::find_if(tasks, [&](const Task& task) {
    const CopyOrder& other = task.order;
    return other.job == order.job && other.shard == order.shard && (order.standing || other.to == order.to) &&
           other.end_leg == order.end_leg && other.confirmed == order.confirmed &&
           other.standing == order.standing;
  });
  const auto lapses_at = order.standing ? std::optional(clock_.now() + standing_order_lasts) : std::nullopt;
  if (same == tasks.end()) {
    std::erase_if(tasks, [&](const Task& task) { return has_lapsed(task); });
    if (tasks.size() < orders_max) tasks.push_back({order, lapses_at});
  } else if (same->lapses_at) {
    same->lapses_at = lapses_at;
  }
  advance();
}

void Repairer::note_new_chunk() { tracing_until_ = clock_.now() + tracing_lasts; }

void Repairer::on_verdict(const Ticket& ticket, const Verdict& verdict) {
  const auto flight = flights_.extract({ticket.to, ticket.key});
  if (!flight) return;
  flying_bytes_ -= flight.mapped().bytes;
  if (flight.mapped().spare) {
    const bool used_busy_disks = verdict.kind == Verdict::Kind::stored && clock_.now() < tracing_until_;
    const platform::Duration took = clock_.now() - flight.mapped().began_at;
    const platform::Duration for_jobs =
        used_busy_disks
            ? std::min<platform::Duration>(spare_rest_while_tracing * took, spare_rest_while_tracing_max)
            : 0s;
    rest_->set(std::max<platform::Duration>(spare_rest_each_kib * (flight.mapped().bytes / KiB), for_jobs));
  }
  advance();
}

void Repairer::advance() {
  while (flights_.size() < flights_max && flying_bytes_ < flying_bytes_max_ &&
         (send_next(urgent_) || (flying_bytes_ < top_up_bytes_max && send_next(top_ups_)))) {
  }
  if (flights_.empty() && !rest_->is_set()) send_next(spare_);
}

bool Repairer::is_flying(ChunkKey key) const {
  return std::ranges::any_of(flights_, [&](const auto& flight) { return flight.first.second == key; });
}

bool Repairer::send_next(std::deque<Task>& tasks) {
  while (!tasks.empty()) {
    CopyOrder& order = tasks.front().order;
    const auto* held = shelf_.readable_from({order.job, order.shard, order.first_leg});
    if (held == nullptr || held->first >= ChunkKey{order.job, order.shard, order.end_leg} || !view_ ||
        !view_->stays(order.to) || !courier_.usable(order.to) || has_lapsed(tasks.front())) {
      tasks.pop_front();
      continue;
    }
    const auto& [key, entry] = *held;
    order.first_leg = key.leg + 1;
    if (order.standing && is_flying(key)) continue;
    if (!flights_.try_emplace({order.to, key}, Flight{entry.bytes, order.spare, clock_.now()}).second)
      continue;
    tasks.front().lapses_at.reset();
    flying_bytes_ += entry.bytes;
    courier_.deliver({.to = order.to,
                      .key = key,
                      .fingerprint = entry.fingerprint,
                      .bytes = entry.bytes,
                      .confirmed = order.confirmed},
                     nullptr);
    return true;
  }
  return false;
}

}  // namespace tidewright::store
