#include "store/query/answerer.hpp"

#include "store/query/question.hpp"

namespace tidewright::store::query {
namespace {

constexpr std::size_t task_bytes_max = 4 * MiB;  // unless one leg is larger
constexpr std::size_t read_cost_bytes_min = 16 * KiB;
constexpr std::size_t queued_bytes_max = 4 * MiB;
constexpr std::size_t waiting_bytes_max = 4 * MiB;
constexpr std::size_t waiting_each_client = 3, begun_each_worker = 2;

// Small ones count for more, which bounds their number.
std::size_t bytes_in(const Query& query) {
  return 16 * KiB + query.wanted.size() + query.chosen.size() + query.question.size() + query.carried.size();
}

std::uint64_t ended_early(const Entry& entry) {
  return entry.tally.finished - entry.tally.endings[job::index_of(job::Ending::reached_end)];
}

}  // namespace

void Answerer::serve(platform::Peer from, const Query& query, std::size_t threads) {
  workers_ = workers_of(threads);
  std::size_t bytes = bytes_in(query), theirs = 0;
  for (const std::shared_ptr<Task>& task : waiting_) {
    bytes += bytes_in(task->query);
    theirs += task->from == from ? 1 : 0;
  }
  if (bytes > waiting_bytes_max || theirs >= workers_ * waiting_each_client ||
      platform_.network.queued_bytes(from) >= queued_bytes_max)
    return void(send(platform_.network, from, Busy{query.id}));
  waiting_.push_back(std::make_shared<Task>(Task{.from = from, .query = query}));
  begin();
}

// Clients take turns, so one that asks much or slowly delays another's query by only a few of its own.
void Answerer::begin() {
  while (begun_ < workers_ * begun_each_worker && !waiting_.empty()) {
    const std::shared_ptr<Task> task = std::move(waiting_.front());
    waiting_.pop_front();
    std::ranges::stable_partition(waiting_, [&](const auto& other) { return other->from != task->from; });
    ++begun_;
    read(task);
    task->intact = task->legs.size();
    if (task->reads_left == 0) ready_.push_back(task);
  }
  work();
}

// As many of its legs as are here in a row, are of one run, and fit.
void Answerer::read(const std::shared_ptr<Task>& task) {
  const Query& query = task->query;
  const Entry* before = shelf_.readable({query.job, query.shard, query.first_leg - 1});
  for (std::uint32_t nth = 0; nth < std::min<std::size_t>(query.wanted.size(), Query::legs_max); ++nth) {
    const ChunkKey key{query.job, query.shard, query.first_leg + nth};
    const Entry* entry = shelf_.readable(key);
    if (entry == nullptr || query.first_slice >= query.end_slice ||
        query.end_slice >= entry->slice_offsets.size())
      return;
    const bool joins = before != nullptr && follows(entry->before, outcome_of(key.shard, before->tally));
    if (nth > 0 && !joins) return;
    const bool has_endings = ended_early(*entry) != (joins ? ended_early(*before) : 0);
    before = entry;
    if (query.wanted[nth] == 0 && !(query.with_endings && has_endings)) {
      task->legs.push_back(Slices::Leg::of(key, *entry));
      continue;
    }
    const std::size_t bytes = std::max<std::size_t>(
        entry->slice_offsets[query.end_slice] - entry->slice_offsets[query.first_slice], read_cost_bytes_min);
    if (task->bytes > 0 && task->bytes + bytes > task_bytes_max) return;
    task->bytes += bytes;
    task->legs.emplace_back();
    ++task->reads_left;
    shelf_.read_slices(key, query.first_slice, query.end_slice,
                       [this, task, nth](std::optional<Slices::Leg> leg) {
                         if (leg)
                           task->legs[nth] = std::move(*leg);
                         else
                           task->intact = std::min<std::size_t>(task->intact, nth);
                         if (--task->reads_left > 0) return;
                         ready_.push_back(task);
                         work();
                       });
  }
}

void Answerer::work() {
  for (; working_ < workers_ && !ready_.empty(); ready_.pop_front()) {
    ++working_;
    platform_.background.run(
        [task = ready_.front()] {
          Finding finding = answer(task->query, std::span(task->legs).first(task->intact));
          task->legs.clear();
          task->reply = wire::encode(Message{Found::to(task->query, std::move(finding))});
        },
        [this, task = ready_.front()] {
          --working_;
          --begun_;
          platform_.network.send(task->from, platform::Channel::store, std::move(task->reply));
          begin();
        });
  }
}

}  // namespace tidewright::store::query
