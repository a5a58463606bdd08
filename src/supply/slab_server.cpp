#include "supply/slab_server.hpp"

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

// Beyond these bounds, what other nodes ask is dropped. They ask again, or read for themselves.
constexpr std::size_t wants_held_max = 1 << 16;
constexpr std::size_t early_asks_max = 32;
constexpr std::size_t soon_max = 256;

constexpr std::size_t unspared_bytes = 64 * MiB;
constexpr std::size_t delivery_bytes_max = field::part_bytes_max;
constexpr platform::Duration credit_poll = 2ms;
constexpr platform::Duration answer_age_max = 1s;  // it pins a slab while it waits for credit
constexpr platform::Duration read_stuck_after = 15s;

std::size_t usual_share_of(std::size_t field_memory_bytes) { return field_memory_bytes * 2 / 5; }
// Of several slabs together.
std::size_t read_bytes_within(std::size_t cache_bytes) { return std::min(cache_bytes / 4, 32 * MiB); }

}  // namespace

struct SlabServer::Read {
  JobId id;
  job::SharedJob job;
  std::shared_ptr<const dataset::Dataset> dataset;
  std::vector<field::SlabKey> keys;
  std::size_t bytes = 0;
  Result<std::vector<field::SharedSlab>> slabs;
};

SlabServer::SlabServer(platform::Platform platform, exchange::Post& post, Asker& asker,
                       std::size_t field_memory_bytes)
    : platform_(platform),
      post_(post),
      asker_(asker),
      alarm_(platform.clock.alarm([this] { work(); })),
      field_memory_bytes_(field_memory_bytes) {}

std::size_t SlabServer::read_bytes_with(std::size_t field_memory_bytes) {
  return read_bytes_within(usual_share_of(field_memory_bytes));
}

// Chunks of many snapshots are worth more room than bricks, which can always be cut out again.
std::size_t SlabServer::share_bytes(const field::Description& field) const {
  if (field.flow != field::Flow::files) return 0;
  return field.files.slab_snapshots_max() > 5 ? field_memory_bytes_ * 3 / 4
                                              : usual_share_of(field_memory_bytes_);
}

void SlabServer::fit_cache() {
  std::size_t bytes = 0;
  for (const auto& [id, served] : jobs_) bytes = std::max(bytes, served.cache_bytes);
  cache_.resize(bytes);
}

void SlabServer::start(JobId id, std::shared_ptr<const FileJob> job, std::size_t homes_bytes) {
  const field::Description& field = job->field();
  const std::size_t share = share_bytes(field);
  // With these, by reach(), tracing can still spread over three windows.
  const std::size_t snapshots_needed = 4 + 2 * field.files.slab_snapshots_max();
  const std::size_t needed = std::max<std::size_t>(
      divide_up(snapshots_needed * job->job()->teams() * field.snapshot_bytes(), nodes_), unspared_bytes);
  jobs_[id] = {std::move(job), share - std::min(homes_bytes, share - std::min(share, needed))};
  jobs_[id].dataset =
      std::make_shared<dataset::Dataset>(std::shared_ptr<const field::Description>(jobs_[id].job, &field));
  fit_cache();
  for (auto& [from, ask] : std::exchange(early_, {})) on_ask(from, std::move(ask));
}

void SlabServer::stop(JobId id) {
  jobs_.erase(id);
  cache_.drop(id);
  fit_cache();
  pages_ = std::make_shared<dataset::Pages>();  // frees the spare ones
  std::erase_if(soon_, [&](const SlabName& name) { return name.job == id; });
  std::erase_if(waiting_, [&](const auto& entry) {
    if (entry.first.job == id) wants_held_ -= entry.second.wants.size();
    return entry.first.job == id;
  });
}

SlabServer::Reach SlabServer::reach(JobId id) const {
  const field::Description& field = jobs_.at(id).job->field();
  std::size_t snapshot_bytes = 0;  // of every member of every job, since they share the cache
  for (const auto& [other, served] : jobs_)
    snapshot_bytes += served.job->job()->teams() * served.job->field().snapshot_bytes();
  const std::int64_t held = std::min(nodes_ * cache_.bytes_max() / snapshot_bytes, std::size_t{1} << 24);
  // A window has two snapshots, and one more is set aside because slabs are not dealt quite evenly.
  const std::int64_t spare = held - 3;
  const std::int64_t kept = std::clamp<std::int64_t>(spare, 1, field.files.slab_snapshots_max());
  const std::int64_t read_ahead = std::max<std::int64_t>(kept - 1, 1);
  return {static_cast<std::uint32_t>(kept),
          static_cast<std::uint32_t>(
              std::max<std::int64_t>((spare - read_ahead) / jobs_.at(id).job->snapshots_per_window(), 1))};
}

std::uint64_t SlabServer::bytes_read(JobId id) const {
  const auto found = jobs_.find(id);
  return found == jobs_.end() ? 0 : found->second.bytes_read;
}

void SlabServer::on_ask(NodeId from, Ask ask) {
  const auto found = jobs_.find(ask.job);
  if (found == jobs_.end()) {
    if (early_.size() == early_asks_max) early_.pop_front();
    early_.emplace_back(from, std::move(ask));
    return;
  }
  const Served& served = found->second;
  Coming coming;
  for (const Want& want : ask.wants) {
    if (!served.job->has(want.slab, want.box) || (from != here && wants_held_ >= wants_held_max)) continue;
    const SlabName name = served.name(ask.job, want.slab);
    if (field::SharedSlab slab = cache_.use(name)) {
      queue_answer(ask.job, from, want.ticket, want.box, std::move(slab));
      continue;
    }
    Waiting& waiting = waiting_.try_emplace(name, ++arrivals_).first->second;
    if (waiting.wants.try_emplace({from, want.ticket}, want.box).second)
      ++wants_held_;
    else
      coming.tickets.push_back(want.ticket);
  }
  const bool stuck = reading_since_ && platform_.clock.now() - *reading_since_ > read_stuck_after;
  if (!coming.tickets.empty() && !stuck && from != here) tell(from, std::move(coming));

  for (const field::SlabKey key : ask.soon) {
    if (!served.job->has(key)) continue;
    const SlabName name = served.name(ask.job, key);
    if (cache_.contains(name) || std::ranges::count(soon_, name) > 0) continue;
    if (soon_.size() == soon_max) soon_.pop_front();
    soon_.push_back(name);
  }
  wake();
}

void SlabServer::wake() {
  if (!std::exchange(awake_, true)) alarm_->set({});
}

void SlabServer::work() {
  awake_ = false;
  for (auto& [way, outbox] : outboxes_) send_answers(way.first, way.second, outbox);
  std::erase_if(outboxes_, [](const auto& entry) { return entry.second.answers.empty(); });
  if (!reading_since_) read_next();
  if (!outboxes_.empty()) alarm_->set(credit_poll);
}

void SlabServer::queue_answer(JobId job, NodeId to, Ticket ticket, const field::Box& box,
                              field::SharedSlab slab) {
  Outbox& outbox = outboxes_[{job, to}];
  if (!outbox.tickets.insert(ticket).second) return;
  outbox.answers.push_back({ticket, box, std::move(slab), platform_.clock.now()});
  ++wants_held_;
}

void SlabServer::send_answers(JobId job, NodeId to, Outbox& outbox) {
  const auto next_bytes = [&] { return outbox.answers.front().box.points() * sizeof(float); };
  const auto pop = [&] {
    outbox.tickets.erase(outbox.answers.front().ticket);
    outbox.answers.pop_front();
    --wants_held_;
  };
  for (; to == here && !outbox.answers.empty(); pop())
    asker_.on_slab(outbox.answers.front().ticket, std::move(outbox.answers.front().slab));
  while (!outbox.answers.empty() && post_.has_credit(to)) {
    body_.resize(delivery_bytes_max);
    Delivery delivery{job};
    std::size_t used = 0;
    for (; !outbox.answers.empty() && used + next_bytes() <= body_.size() &&
           delivery.bytes.size() < wants_per_ask_max;
         pop()) {
      const Answer& answer = outbox.answers.front();
      answer.slab->cut(answer.box, body_.data() + used);
      delivery.bytes.emplace_back(answer.ticket, next_bytes());
      used += next_bytes();
    }
    tell(to, std::move(delivery), {body_.data(), used});
  }
  while (!outbox.answers.empty() && platform_.clock.now() - outbox.answers.front().ready_at > answer_age_max)
    pop();
}

void SlabServer::tell(NodeId to, const FileLetter& letter, ByteView body) {
  post_.send(to, exchange::Topic::supply, wire::encode(letter), body);
}

// Members take turns by who has waited longest. Within a member, what is needed soonest goes first.
void SlabServer::read_next() {
  if (!waiting_.empty()) {
    const SlabName& oldest =
        std::ranges::min_element(waiting_, {}, [](const auto& entry) { return entry.second.arrival; })->first;
    begin_read(waiting_.lower_bound({oldest.job, oldest.member, INT64_MIN})->first, false);
    return;
  }
  while (!soon_.empty()) {
    const SlabName name = soon_.front();
    soon_.pop_front();
    if (!cache_.contains(name) && begin_read(name, true)) return;
  }
}

bool SlabServer::add_run(Read& read, const SlabName& name, bool ahead) {
  const Served& served = jobs_.at(name.job);
  const field::Slabs slabs(served.job->field(), name.key);

  // Later snapshots that are inflated anyway are kept too.
  const std::int64_t kept_max = reach(name.job).kept_max;
  const auto [earliest, latest] = slabs.inflated_together();
  field::SlabKey end = name.key;
  std::int64_t kept = 1;
  for (; kept < kept_max; ++kept) {
    const std::optional<std::uint32_t> next = served.job->after(end.snapshot);
    if (!next || *next < earliest || *next > latest) break;
    if (cache_.contains(served.name(name.job, {end.member, *next, end.variable, end.slab}))) break;
    end.snapshot = *next;
  }

  const std::size_t bytes = read.bytes + kept * slabs.box(name.key.slab).points() * sizeof(float);
  if (!read.keys.empty() && bytes > read_bytes_within(cache_.bytes_max())) return false;
  if (!(ahead ? cache_.make_spare_room(bytes, name) : cache_.make_room(bytes))) return false;
  const auto [first, last] = std::minmax({name.key.snapshot, end.snapshot});
  for (end.snapshot = first; end.snapshot <= last; ++end.snapshot) read.keys.push_back(end);
  read.bytes = bytes;
  return true;
}

bool SlabServer::begin_read(const SlabName& name, bool ahead) {
  const auto read =
      std::make_shared<Read>(name.job, jobs_.at(name.job).job->job(), jobs_.at(name.job).dataset);
  if (!add_run(*read, name, ahead)) return false;

  // Opening a file takes as long as reading a slab, so others of the same file and snapshot come too.
  const auto file_of = [&](const SlabName& slab) { return &field::Slabs(read->job->field, slab.key).file(); };
  const auto goes_with = [&](const SlabName& other) {
    return other != name && other.same_member(name) && other.progress == name.progress &&
           file_of(other) == file_of(name);
  };
  for (auto other = waiting_.upper_bound(name); other != waiting_.end() && goes_with(other->first); ++other)
    if (!add_run(*read, other->first, false)) break;
  for (const SlabName& other : soon_)
    if (goes_with(other) && !cache_.contains(other) && !waiting_.contains(other) &&
        !add_run(*read, other, true))
      break;

  reading_since_ = platform_.clock.now();
  platform_.background.run(
      [read, pages = pages_, &objects = platform_.objects] {
        read->slabs = read->dataset->read(objects, read->keys, *pages);
      },
      [read, alive = std::weak_ptr(alive_)] {
        if (const auto server = alive.lock()) (*server)->finish_read(*read);
        read->slabs = {};  // or whoever keeps these callbacks would pin them
      });
  return true;
}

void SlabServer::finish_read(const Read& read) {
  reading_since_.reset();
  wake();
  const auto found = jobs_.find(read.id);
  if (found == jobs_.end()) return;
  std::size_t next = 0;
  for (const field::SlabKey key : read.keys) {
    const SlabName name = found->second.name(read.id, key);
    const auto waiting = waiting_.extract(name);
    if (waiting) wants_held_ -= waiting.mapped().wants.size();
    if (!read.slabs) {
      if (waiting) refuse(waiting.mapped(), read.slabs.error());
      continue;
    }
    const field::SharedSlab& slab = (*read.slabs)[next++];
    found->second.bytes_read += slab->bytes;
    cache_.add(name, slab);
    if (!waiting) continue;
    for (const auto& [who, box] : waiting.mapped().wants)
      queue_answer(read.id, who.first, who.second, box, slab);
  }
}

void SlabServer::refuse(const Waiting& waiting, const Error& error) {
  std::map<NodeId, Refusal> refusals;
  for (const auto& [who, box] : waiting.wants) {
    if (who.first == here)
      asker_.on_error(who.second, error);
    else
      refusals[who.first].tickets.push_back(who.second);
  }
  for (auto& [to, refusal] : refusals) tell(to, std::move(refusal));
}

}  // namespace tidewright::supply
