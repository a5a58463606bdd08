#include "control/seed_fetcher.hpp"

#include "control/seed_pieces.hpp"
#include "job/plan.hpp"
#include "store/seeds.hpp"

namespace tidewright::control {

using ledger::TraceOrder;

// A recount goes first: homes may have no room until it is through.
void SeedFetcher::take(TraceOrder order) {
  const SeedSpan span = SeedSpan::of(*job_, order.shard);
  if (order.seed_holders.size() != span.end_piece() - span.first_piece()) return;
  std::erase_if(waiting_, [&](const TraceOrder& other) {
    if (order.recount == 0 || other.recount == 0)
      return other.recount == order.recount && other.shard == order.shard;
    return job_->member_of_shard(other.shard) == job_->member_of_shard(order.shard) &&
           (other.recount != order.recount ||
            (other.shard == order.shard && other.first_leg == order.first_leg));
  });
  const auto place =
      order.recount == 0 ? waiting_.end() : std::ranges::find(waiting_, 0U, &TraceOrder::recount);
  waiting_.insert(place, std::move(order));
  advance();
}

void SeedFetcher::abandon(std::uint32_t shard) {
  std::erase_if(waiting_,
                [&](const TraceOrder& order) { return order.shard == shard && order.recount == 0; });
}

void SeedFetcher::add_to(job::Activity& activity) {
  for (const TraceOrder& order : waiting_) {
    if (order.recount == 0) activity.shards.push_back(order.shard);
    // One that waits for room must not hold the others back.
    if (order.recount == 0 && activity.has_rows_enough) continue;
    activity.workload.settled = false;
    const Step begin = job_->leg_begin(order.first_leg);
    if (order.recount != 0) activity.occupancy.add(job_->member_of_shard(order.shard), {begin, begin});
  }
  std::ranges::sort(activity.shards);
  activity.shards.erase(std::ranges::unique(activity.shards).begin(), activity.shards.end());
  if (activity.has_rows_enough) return;
  bytes_given_ = 0;
  advance();
}

void SeedFetcher::advance() {
  while (!fetch_ && !waiting_.empty()) {
    TraceOrder& order = waiting_.front();
    if (order.recount == 0 && bytes_given_ >= job::shard_rows_bytes_max) return;
    const SeedSpan span = SeedSpan::of(*job_, order.shard);
    const auto number = static_cast<std::uint32_t>((span.first + order.seeds.size()) / span.per_piece);
    if (order.seeds.size() == span.count) {
      if (order.recount == 0) bytes_given_ += span.count * job::seed_row_bytes(*job_);
      TraceOrder whole = std::move(order);
      waiting_.pop_front();
      ready_(std::move(whole));
    } else if (piece_number_ == number) {
      if (!copy_rows(order)) waiting_.pop_front();
    } else {
      fetch_ = std::make_shared<bool>();
      // An order that is dropped is given again, with the holders that there are by then.
      const auto fetched = [this, number, shard = order.shard,
                            wanted = std::weak_ptr(fetch_)](Result<store::Checkpoint> got) {
        if (wanted.expired()) return;
        fetch_.reset();
        if (got) std::tie(piece_number_, piece_) = std::pair(number, std::move(got->particles));
        if (!got) std::erase_if(waiting_, [&](const TraceOrder& each) { return each.shard == shard; });
        advance();
      };
      std::vector<NodeId> holders = order.seed_holders[number - span.first_piece()];
      if (!holders.empty()) std::swap(holders[0], holders[order.shard % holders.size()]);
      store_.fetch_checkpoint({store::seeds_id(order.job), number, 0}, std::move(holders), fetched);
    }
  }
}

// As many as the piece in hand has for it. False if that is cut short.
bool SeedFetcher::copy_rows(TraceOrder& order) const {
  const SeedSpan span = SeedSpan::of(*job_, order.shard);
  const std::size_t values = job_->seeding.columns.size(), row_bytes = job::packed_seed_bytes(values);
  const std::size_t first = (span.first + order.seeds.size()) % span.per_piece;
  const std::size_t end = std::min(span.per_piece, first + span.count - order.seeds.size());
  if (piece_.size() < end * row_bytes) return false;
  order.seeds.reserve(span.count);
  job::unpack_seeds(ByteView(piece_).first(end * row_bytes).subspan(first * row_bytes), values, order.seeds);
  return true;
}

}  // namespace tidewright::control
