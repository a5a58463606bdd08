#include "supply/slab_server.hpp"

#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>

#include "field/rings/ring_parts.hpp"

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;
using platform::Channel;
using platform::Peer;

// A priority is a deadline, so that what was asked for early is not put off for ever by what is urgent.
constexpr platform::Duration delay_per_window_ahead = 100ms;
constexpr std::size_t frame_bytes_wanted = 256 * KiB;  // control waits for at most one of them
constexpr std::size_t link_bytes_max = 4 * MiB;
constexpr std::size_t turn_bytes_max = 4 * MiB;
constexpr platform::Duration link_poll = 1ms;
constexpr std::size_t wants_held_max = 1 << 20;

constexpr platform::Duration tick = 250ms;
constexpr int ticks_to_await_job = 8;  // a request can outrun the news of its job
constexpr int ticks_blocked_max = 4;   // an asker that takes nothing must not keep slabs from eviction

bool makes_sense(const field::Description& field, const Ask& ask) {
  if (ask.member >= field.members || std::max(ask.snapshot, ask.oldest) >= field.times.size()) return false;
  return std::ranges::all_of(ask.wants, [&](const Want& want) {
    if (want.variable >= field.variables.size()) return false;
    const field::Slabs slabs(field, ask.slab_of(want));
    if (want.slab >= slabs.count()) return false;
    const field::Box whole = slabs.box(want.slab);
    if (field.rings) return field::is_ring_part(field, whole, want.box);
    for (int a = 0; a < 3; ++a) {
      const std::int64_t before = std::int64_t{want.box.first[a]} - whole.first[a];
      if (before < 0 || want.box.size[a] < 1 || before + want.box.size[a] > whole.size[a]) return false;
    }
    return want.box.points() * sizeof(float) <= field::part_bytes_max;
  });
}

// A part that is to be sent.
struct Cut {
  field::SharedSlab slab;
  field::Box box;
  std::shared_ptr<const job::Job> job;  // only if its field is on rings
  std::size_t bytes = job ? field::ring_part_bytes(job->field, slab->box, box) : box.points() * sizeof(float);

  void write(std::byte* to) const {
    job ? field::cut_ring_part(job->field, *slab, box, to) : slab->cut(box, to);
  }
};

}  // namespace

SlabServer::SlabServer(platform::Platform platform, const Settings& settings, Asker& asker)
    : platform_(platform),
      asker_(asker),
      queued_bytes_max_(std::min(settings.memory_bytes / 16, 32 * MiB)),
      cursors_(platform.clock),
      cache_(cursors_, [&asker] { asker.on_short_of_room(); }),
      pacer_(platform.clock, cursors_, cache_,
             [this](Peer to, const Watch& watch) {
               if (to != here) platform_.network.send(to, Channel::wind, wire::encode(Message{watch}));
             }),
      loader_(platform, cache_, settings.threads, std::bind_front(&SlabServer::on_loaded, this)),
      copier_(platform.background, settings.threads),
      alarm_(platform.clock.alarm([this] { work(); })),
      ticker_(platform.clock.alarm([this] { on_tick(); })) {}

void SlabServer::open(const std::shared_ptr<Shelf>& shelf) {
  jobs_[shelf->id] = shelf;
  loader_.open(shelf);
  pacer_.open(*shelf);
  for (const auto& [name, request] : std::map(requests_))
    if (request->ask.job == shelf->id) begin(request, *shelf);
}

void SlabServer::close(JobId job) {
  jobs_.erase(job);
  loader_.close(job);
  pacer_.close(job);
  cursors_.forget(job);
  std::erase_if(early_, [&](const auto& entry) { return entry.first.first == job; });
  cursors_moved_ = true;
  wake();
  for (const auto& [name, request] : std::map(requests_))
    if (request->ask.job == job) refuse(request, std::nullopt);
  for (auto& [id, waiters] : waiting_)
    boost::remove_erase_if(waiters, [](const auto& one) { return one.first.expired(); });
  erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
}

void SlabServer::on_ask(Peer from, Ask ask) {
  if (ask.wants.empty() || ask.wants.size() > wants_per_ask_max || requests_.contains({from, ask.first}))
    return;
  if (from != here && wants_held_ > wants_held_max) return;  // its asker will find out
  const platform::Instant due = platform_.clock.now() + ask.urgency * delay_per_window_ahead;
  const auto request = std::make_shared<Request>(Request{from, std::move(ask), due});
  requests_[{from, request->ask.first}] = request;
  wants_held_ += request->ask.wants.size();
  if (!ticker_->is_set()) ticker_->set(tick);
  if (const auto job = jobs_.find(request->ask.job); job != jobs_.end()) begin(request, *job->second);
}

void SlabServer::begin(const SharedRequest& request, const Shelf& shelf) {
  const Ask& ask = request->ask;
  const field::Description& field = shelf.field();
  if (!makes_sense(field, ask)) return refuse(request, std::nullopt);
  request->begun = true;
  cursors_.note_ask({ask.job, request->from, field, ask.member, shelf.backward()}, ask.oldest, ask.snapshot);
  cursors_moved_ = true;
  if (!admit(request, shelf))
    early_[{ask.job, ask.member}].emplace(shelf.backward() ? -std::int64_t{ask.snapshot} : ask.snapshot,
                                          request);
  wake();
}

bool SlabServer::admit(const SharedRequest& request, const Shelf& shelf) {
  const Ask& ask = request->ask;
  if (!ask.reads_nothing && pacer_.is_early(shelf, ask, loader_.reads_whole_strips(ask.job, ask.snapshot)))
    return false;
  for (std::uint32_t want = 0; want < ask.wants.size(); ++want) {
    const field::SlabKey key = ask.slab_of(ask.wants[want]);
    const SlabId id = shelf.identity_of(key);
    if (!ask.reads_nothing) loader_.note_demand(ask.job, key, ask.wants[want].box);
    if (field::SharedSlab slab = cache_.use(id)) {
      make_ready(request, want, std::move(slab));
    } else if (ask.reads_nothing && !waiting_.contains(id) && !loader_.is_reading(id)) {
      request->is_partly_refused = true;
      if (--request->unsent == 0) finish(request);
    } else {
      waiting_[id].emplace_back(request, want);
      loader_.want(ask.job, key, id, request->due);
    }
  }
  return true;
}

void SlabServer::admit_early() {
  for (auto& [name, requests] : early_)
    for (; !requests.empty(); requests.erase(requests.begin())) {
      const SharedRequest request = requests.begin()->second.lock();
      if (request && !request->ended && !admit(request, *jobs_.at(name.first))) break;
    }
  std::erase_if(early_, [](const auto& entry) { return entry.second.empty(); });
}

void SlabServer::on_progress(Peer from, const Progress& progress) {
  const auto job = jobs_.find(progress.job);
  if (job == jobs_.end()) return;
  const field::Description& field = job->second->field();
  if (progress.member >= field.members || progress.oldest.value_or(0) >= field.times.size()) return;
  cursors_.note_oldest({progress.job, from, field, progress.member, job->second->backward()},
                       progress.oldest);
  cursors_moved_ = true;
  if (!early_.empty()) wake();
}

void SlabServer::forget_asker(Peer asker) {
  cursors_.forget_asker(asker);
  cursors_moved_ = true;
  if (!early_.empty()) wake();
}

void SlabServer::on_probe(Peer from, const Probe& probe) {
  Unknown unknown;
  for (const Ticket request : probe.requests)
    if (!requests_.contains({from, request})) unknown.requests.push_back(request);
  platform_.network.send(from, Channel::wind, wire::encode(Message{std::move(unknown)}));
}

void SlabServer::on_loaded(const SlabId& id, const Result<field::SharedSlab>& slab) {
  const auto found = waiting_.find(id);
  if (found == waiting_.end()) return;
  const Waiters waiters = std::move(found->second);
  waiting_.erase(found);
  for (const auto& [waiter, want] : waiters)
    if (const SharedRequest request = waiter.lock(); request && !request->ended)
      slab ? make_ready(request, want, *slab) : refuse(request, slab.error());
}

void SlabServer::make_ready(const SharedRequest& request, std::uint32_t want, field::SharedSlab slab) {
  if (request->ready.empty()) outboxes_[request->from].requests[{request->due, request->ask.first}] = request;
  request->ready.emplace_back(want, std::move(slab));
  wake();
}

void SlabServer::refuse(const SharedRequest& request, std::optional<Error> error) {
  Refusal refusal{request->ask.first, std::move(error)};
  if (request->from == here)
    own_refusals_.push_back(std::move(refusal));
  else
    platform_.network.send(request->from, Channel::wind, wire::encode(Message{std::move(refusal)}));
  end(request);
  wake();
}

void SlabServer::finish(const SharedRequest& request) {
  request->is_partly_refused && !request->ended ? refuse(request, std::nullopt) : end(request);
}

void SlabServer::end(const SharedRequest& request) {
  if (std::exchange(request->ended, true)) return;
  request->ready.clear();
  wants_held_ -= request->ask.wants.size();
  if (const auto outbox = outboxes_.find(request->from); outbox != outboxes_.end())
    outbox->second.requests.erase({request->due, request->ask.first});
  requests_.erase({request->from, request->ask.first});
}

void SlabServer::wake() {
  if (!std::exchange(awake_, true)) alarm_->set({});
}

void SlabServer::work() {
  if (std::exchange(cursors_moved_, false)) admit_early();
  awake_ = false;
  for (const Refusal& refusal : std::exchange(own_refusals_, {})) asker_.on_refusal(refusal);
  if (const auto own = outboxes_.find(here); own != outboxes_.end()) answer_here(own->second);
  std::erase_if(outboxes_, [](const auto& entry) {
    return entry.second.requests.empty() && entry.second.cutting_bytes == 0;
  });

  // The askers take turns, a frame each, until none can take more.
  const std::size_t link_bytes = std::clamp(queued_bytes_max_ / std::max<std::size_t>(outboxes_.size(), 1),
                                            frame_bytes_wanted, link_bytes_max);
  std::size_t turn_bytes = 0;
  for (std::size_t passed = 0; passed < outboxes_.size() && copier_.has_room();) {
    auto next = outboxes_.upper_bound(served_last_);
    auto& [to, outbox] = next == outboxes_.end() ? *outboxes_.begin() : *next;
    served_last_ = to;
    if (to == here || outbox.requests.empty() ||
        outbox.cutting_bytes + platform_.network.queued_on(to, Channel::wind) >= link_bytes) {
      ++passed;
      continue;
    }
    passed = 0;
    if ((turn_bytes += send_frame(to, outbox)) >= turn_bytes_max) break;
  }
  loader_.work();
  const bool is_left =
      std::ranges::any_of(outboxes_, [](const auto& entry) { return !entry.second.requests.empty(); });
  if (is_left && !awake_) turn_bytes >= turn_bytes_max ? wake() : alarm_->set(link_poll);
}

void SlabServer::answer_here(Outbox& outbox) {
  for (const auto& [place, request] : std::exchange(outbox.requests, {})) {
    request->unsent -= request->ready.size();
    for (auto& [want, slab] : std::exchange(request->ready, {}))
      asker_.on_slab(request->ask.first + want, std::move(slab));
    if (request->unsent == 0) finish(request);
  }
}

std::size_t SlabServer::send_frame(Peer to, Outbox& outbox) {
  Delivery delivery;
  std::vector<Cut> cuts;
  std::vector<SharedRequest> owners;
  std::size_t bytes = 0;
  while (bytes < frame_bytes_wanted && !outbox.requests.empty()) {
    const SharedRequest& request = owners.emplace_back(outbox.requests.begin()->second);
    auto& [want, slab] = request->ready.front();
    const Shelf& shelf = *jobs_.at(request->ask.job);
    cuts.push_back(
        {std::move(slab), request->ask.wants[want].box, shelf.field().rings ? shelf.job : nullptr});
    bytes += delivery.bytes.emplace_back(request->ask.first + want, cuts.back().bytes).second;
    request->ready.pop_front();
    if (request->ready.empty()) outbox.requests.erase(outbox.requests.begin());
  }

  outbox.cutting_bytes += bytes;
  outbox.blocked_ticks = 0;
  const auto frame = std::make_shared<Bytes>(wire::encode(Message{std::move(delivery)}));
  auto cut = [frame, bytes, parts = std::move(cuts)] {
    std::size_t at = frame->size();
    frame->resize(at + bytes);
    for (const Cut& part : parts) {
      part.write(frame->data() + at);
      at += part.bytes;
    }
  };
  // A request stays known until its last part is on its way, so that a probe does not take it for lost.
  copier_.run(bytes, std::move(cut), [this, to, bytes, frame, requests = std::move(owners)] {
    platform_.network.send(to, Channel::wind, std::move(*frame));
    outboxes_.at(to).cutting_bytes -= bytes;
    for (const SharedRequest& request : requests)
      if (--request->unsent == 0) finish(request);
    wake();
  });
  return bytes;
}

void SlabServer::on_tick() {
  for (const auto& [name, request] : std::map(requests_))
    if (!request->begun && ++request->ticks >= ticks_to_await_job) refuse(request, std::nullopt);
  for (auto& [to, outbox] : outboxes_)
    if (!outbox.requests.empty() && ++outbox.blocked_ticks > ticks_blocked_max) {
      for (const auto& [place, request] : std::map(outbox.requests)) end(request);
      wake();
    }
  cursors_moved_ |= !early_.empty();
  if (requests_.empty()) return;
  wake();  // a stepping thread may have let go of slabs
  ticker_->set(tick);
}

}  // namespace tidewright::supply
