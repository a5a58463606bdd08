#include "supply/fetcher.hpp"

#include <algorithm>

#include "platform/backoff.hpp"

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;
using platform::Channel;
using platform::Peer;

// Time is counted in ticks, so that our own pause is not held against a reader.
constexpr platform::Duration tick = 250ms;
constexpr int ticks_to_probe = 2, ticks_for_the_slow = 4;
constexpr platform::Backoff probes_of_a_request{tick, 8 * tick, 8};
constexpr int ticks_to_trouble = 8;  // a brick that has met an error pauses its job once it is this late
constexpr std::size_t paused_retries = 8;  // in a tick
constexpr std::uint8_t repeats_max = 3;
constexpr std::uint8_t attempt_here = 2;
// A brick may have a part at each of a hundred readers, and a frame costs as much as 20 kB in it. So what is
// wanted for later windows gathers for a while, which is longer the more requests went last time.
constexpr std::uint8_t urgency_of_later_windows = 2;
constexpr platform::Duration gathering_per_request = 500us, gathering_max = 50ms;

// A request is late after both of these. Second readers are asked for slabs of at most this share of the
// bytes that the job has loaded here. Requests that have stood for seconds are left to the probes.
constexpr platform::Duration late_after_min = 100ms;
constexpr double medians_until_late = 4, hedged_share_max = 0.03;
constexpr std::uint64_t answers_for_a_median = 32;
constexpr int ticks_to_hedge_max = 12;

// A file may be crashing each node that opens it. This lets the dying tell the coordinator, or its successor.
constexpr platform::Duration held_for = 3s, between_holds = 30s;

constexpr NodeId here = no_node;

}  // namespace

Fetcher::Fetcher(platform::Platform platform, const Settings& settings)
    : platform_(platform),
      assembler_(platform, settings.threads, *this),
      server_(platform, settings, *this),
      relay_(platform,
             [this](std::size_t bytes) {
               server_.set_cache_bytes(slab_bytes_ - std::min(bytes, slab_bytes_ / 2));
             }),
      may_hedge_(!settings.has_disk_cache),
      next_ticket_(platform.random() / 2),
      alarm_(platform.clock.alarm([this] { work(); })),
      ticker_(platform.clock.alarm([this] { on_tick(); })),
      gatherer_(platform.clock.alarm([this] { send_gathered(); })),
      hedger_(platform.clock.alarm([this] { hedge_late_requests(); })) {
  platform_.network.listen(Channel::wind, *this);
}

Fetcher::~Fetcher() { platform_.network.stop_listening(Channel::wind); }

void Fetcher::set_slab_bytes(std::size_t bytes) {
  server_.set_cache_bytes(slab_bytes_ = bytes);
  relay_.set_bytes_max(bytes / 3);
}

void Fetcher::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  const auto before = std::exchange(view_, std::move(view));
  self_ = self;
  relay_.set_view(view_, self);
  std::erase_if(too_slow_, [this](NodeId node) { return view_->present(node); });
  note_readers();
  for (NodeId node = 0; node < before->members.size(); ++node)
    if (before->present(node) && !view_->present(node)) server_.forget_asker(peer_of(node));
  const auto is_lost = [&](const Request& request) {
    return request.reader != here &&
           (!view_->present(request.reader) || view_->has_lost(request.reader, *before));
  };
  const std::vector<Ticket> lost = requests_where(is_lost);
  for (const Ticket request : lost)
    if (view_->has_lost(requests_.at(request).reader, *before)) note_loss(request);
  for (const Ticket request : lost)
    for (Need& need : withdraw(request)) queue(std::move(need));
  for (Batches& batches : std::array{std::exchange(unsent_, {}), std::exchange(gathered_, {})})
    for (auto& [batch, needs] : batches)
      for (Need& need : needs) queue(std::move(need));
}

void Fetcher::open(const std::shared_ptr<Shelf>& shelf) {
  jobs_.emplace(shelf->id, Job{shelf});
  server_.open(shelf);
  relay_.open(shelf);
  find_sharers();
}

// Jobs that have a file in common have its session too.
void Fetcher::find_sharers() {
  std::map<std::uint64_t, JobId> first_users;  // by session
  for (auto& [id, job] : jobs_) {
    job.shares_wind = false;
    for (const std::uint64_t session : job.shelf->sessions)
      if (const JobId first = first_users.try_emplace(session, id).first->second; first != id)
        job.shares_wind = jobs_.at(first).shares_wind = true;
  }
  note_readers();
}

// Jobs that run together share their reading only if they agree on the readers.
const Spans& Fetcher::spans_of(const Job& job) {
  static const Spans equal;
  return job.shares_wind ? equal : job.spans;
}

void Fetcher::note_readers() {
  for (auto& [id, job] : jobs_) job.formers.note(*view_, spans_of(job), platform_.clock.now());
}

void Fetcher::close(JobId job) {
  for (const auto& [key, fetch] : jobs_.at(job).fetches)
    for (const auto& waiter : fetch->waiters) waiter->wake(job_stopped());
  if (const Latencies& answers = jobs_.at(job).answers; answers.count() > 0)
    platform_.log.info(
        "job {:016x}: of {} requests for wind, half were met within {:.1f} ms, and 99% within {:.1f} ms; {} "
        "went to a second reader too",
        job, answers.count(), answers.quantile_ms(0.5), answers.quantile_ms(0.99), jobs_.at(job).hedges);
  jobs_.erase(job);
  server_.close(job);
  relay_.close(job);
  find_sharers();
  for (Batches* batches : {&unsent_, &gathered_})
    std::erase_if(*batches, [&](const auto& entry) { return entry.first.job == job; });
  std::erase_if(requests_, [&](const auto& entry) { return entry.second.job == job; });
  std::erase_if(resting_, [&](const Need& need) { return job_of(*need.fetch) == nullptr; });
}

void Fetcher::set_sector(JobId id, job::Sector sector) {
  Job& job = jobs_.at(id);
  // Nodes outside it do not have the job, and would never answer.
  if (!sector.contains(std::exchange(job.shelf->sector, sector))) job.formers.clear();
  note_readers();
}

// A node that is passed over may take seconds to answer what it has been asked already.
void Fetcher::set_spans(JobId id, Spans spans, std::span<const NodeId> passed_over) {
  Job& job = jobs_.at(id);
  job.spans = std::move(spans);
  job.passed_over.assign(passed_over.begin(), passed_over.end());
  note_readers();
  const auto has_moved = [&](const Request& request) {
    return request.job == id && !request.is_to_former &&
           std::ranges::binary_search(passed_over, request.reader) &&
           std::ranges::any_of(request.needs, [&](const Need& need) {
             return need.fetch && reader_of(job, need) != request.reader;
           });
  };
  for (const Ticket request : requests_where(has_moved))
    for (Need& need : withdraw(request)) queue(std::move(need));
}

void Fetcher::set_oldest(JobId id, std::uint32_t member, std::optional<std::uint32_t> snapshot) {
  Job& job = jobs_.at(id);
  const auto known = job.oldest.extract(member);
  if (snapshot) job.oldest[member] = *snapshot;
  if (known && known.mapped() == snapshot) return;
  const Progress progress{id, member, snapshot};
  server_.on_progress(SlabServer::here, progress);
  // Readers would otherwise keep room for the member, and hold back the next one's requests.
  if (!snapshot) job.watchers[member].merge(std::exchange(job.asked[member], {}));
  if (const auto watchers = job.watchers.extract(member))
    for (const Peer watcher : watchers.mapped())
      platform_.network.send(watcher, Channel::wind, wire::encode(Message{progress}));
}

void Fetcher::on_watch(Peer from, const Watch& watch) {
  Progress progress{watch.job, watch.member};
  if (const auto job = jobs_.find(watch.job);
      job != jobs_.end() && job->second.oldest.contains(watch.member)) {
    progress.oldest = job->second.oldest.at(watch.member);
    if (progress.oldest == watch.oldest) return void(job->second.watchers[watch.member].insert(from));
  }
  platform_.network.send(from, Channel::wind, wire::encode(Message{progress}));
}

void Fetcher::fetch(field::BrickKey key, std::shared_ptr<const Pin> pin, std::uint8_t urgency) {
  Job& job = jobs_.at(pin->shelf->id);
  job.wanted.push_back({key, std::move(pin), urgency});
  wake();
}

void Fetcher::begin_fetches(Job& job) {
  std::vector<Wanted> wanted = std::exchange(job.wanted, {});
  std::ranges::sort(wanted, {}, &Wanted::key);
  for (auto next = wanted.begin(); next != wanted.end();) {
    const auto fetch = std::make_shared<Fetch>(Fetch{{{next->key, next->pin}}, next->urgency});
    for (++next; next != wanted.end(); ++next)
      if (next->urgency != fetch->urgency || !fetch->run.extend(next->key, next->pin)) break;
    job.fetches[fetch->run.first()] = fetch;
    for (const field::Part& part : assembler_.begin(fetch)) queue({fetch, part});
    if (!ticker_->is_set()) ticker_->set(tick);
  }
}

void Fetcher::await(JobId id, field::BrickKey key, std::shared_ptr<Waiter> waiter) {
  Job& job = jobs_.at(id);
  if (job.trouble && job.trouble->kind != Error::Kind::unavailable)
    return waiter->wake(tl::unexpected(*job.trouble));
  begin_fetches(job);
  std::prev(job.fetches.upper_bound(key))->second->waiters.push_back(std::move(waiter));
  if (!gathered_.empty()) gatherer_->set({});
}

std::optional<Error> Fetcher::trouble(JobId job) const { return jobs_.at(job).trouble; }

Fetcher::Job* Fetcher::job_of(const Fetch& fetch) {
  const auto found = jobs_.find(fetch.run.shelf()->id);
  return found != jobs_.end() && found->second.shelf == fetch.run.shelf() ? &found->second : nullptr;
}

NodeId Fetcher::reader_of(const Job& job, const Need& need) const {
  if (need.attempt >= attempt_here) return here;
  const Spans& spans = spans_of(job);
  NodeId reader = job.readers.of(need.part.slab, *view_, spans);
  if (need.attempt > 0) reader = job.readers.of(need.part.slab, *view_, spans, reader);
  return reader == self_ ? here : reader;
}

bool Fetcher::is_punctual(const Job& job, NodeId node) const {
  return view_->present(node) && !std::ranges::binary_search(job.passed_over, node);
}

// no_node if there is none left to ask. A node that is slow is worth waiting for only if the store is slow
// too.
NodeId Fetcher::former_reader_of(Job& job, const Need& need, NodeId reader) {
  if (need.attempt > 0) return no_node;
  const auto counts = [&](NodeId node) {
    return node != (reader == here ? self_ : reader) &&
           (is_punctual(job, node) ||
            (view_->alive(node) && !too_slow_.contains(node) && job.shelf->line.gauge().is_far()));
  };
  return job.formers.of(need.part.slab, need.formers_asked, std::ref(counts), platform_.clock.now());
}

void Fetcher::queue(Need need) {
  const Fetch& fetch = *need.fetch;
  Job& job = *job_of(fetch);
  if (job.held_at && platform_.clock.now() - *job.held_at < held_for)
    return resting_.push_back(std::move(need));
  const field::BrickKey key = fetch.run.first();
  Batch batch{fetch.urgency, job.shelf->id, key.member, key.snapshot, reader_of(job, need), false};
  if (const NodeId former = former_reader_of(job, need, batch.reader); former != no_node) {
    batch.reader = former == self_ ? here : former;
    batch.is_to_former = true;
  }
  const bool can_wait = batch.urgency >= urgency_of_later_windows && batch.reader != here;
  (can_wait ? gathered_ : unsent_)[batch].push_back(std::move(need));
  if (!can_wait)
    wake();
  else if (!gatherer_->is_set())
    gatherer_->set({});
}

void Fetcher::wake() {
  if (!std::exchange(awake_, true)) alarm_->set({});
}

void Fetcher::work() {
  for (auto& [id, job] : jobs_) begin_fetches(job);
  awake_ = false;
  send_all(std::exchange(unsent_, {}));
}

void Fetcher::send_gathered() {
  if (!gathered_.empty())
    gatherer_->set(std::min(std::ssize(gathered_) * gathering_per_request, gathering_max));
  send_all(std::exchange(gathered_, {}));
}

void Fetcher::send_all(Batches batches) {
  for (auto& [batch, needs] : batches)
    for (std::span rest(needs); !rest.empty();) {
      const auto some = rest.first(std::min(rest.size(), wants_per_ask_max));
      rest = rest.subspan(some.size());
      send(batch, {std::move_iterator(some.begin()), std::move_iterator(some.end())});
    }
}

void Fetcher::send(const Batch& batch, std::vector<Need> needs) {
  const Ticket first = std::exchange(next_ticket_, next_ticket_ + needs.size());
  const Request& request = requests_[first] =
      Request{batch.job, batch.reader, batch.is_to_former, std::move(needs), platform_.clock.now()};
  if (batch.reader != here && may_hedge_ && !hedger_->is_set()) hedger_->set(late_after_min);
  if (!send_ask(batch.reader, first, request.needs, batch.is_to_former)) move_on(first);
}

// The needs are unmet, and of one Batch. False if the network takes no frame for that reader.
bool Fetcher::send_ask(NodeId reader, Ticket first, std::span<const Need> needs, bool reads_nothing) {
  const Fetch& fetch = *needs.front().fetch;
  Job& job = *job_of(fetch);
  const field::BrickKey key = fetch.run.first();
  const auto oldest = job.oldest.find(key.member);
  Ask ask{job.shelf->id,
          first,
          key.member,
          key.snapshot,
          oldest != job.oldest.end() ? oldest->second : key.snapshot,
          fetch.urgency};
  ask.reads_nothing = reads_nothing;
  for (const Need& need : needs)
    ask.wants.push_back({need.part.slab.variable, need.part.slab.slab, need.part.box});
  if (reader == here) {
    server_.on_ask(SlabServer::here, std::move(ask));
    return true;
  }
  job.asked[key.member].insert(peer_of(reader));
  return platform_.network.send(peer_of(reader), Channel::wind, wire::encode(Message{std::move(ask)}));
}

// When all readers are late the median rises, so a full cluster or a slow store gets no extra requests.
void Fetcher::hedge_late_requests() {
  const platform::Instant now = platform_.clock.now();
  bool is_any_left = false;
  for (auto& [first, request] : requests_) {
    if (request.reader == here || request.is_to_former || request.is_hedged ||
        request.ticks >= ticks_to_hedge_max)
      continue;
    is_any_left = true;
    Job& job = jobs_.at(request.job);
    const platform::Duration age = now - request.sent_at;
    if (age >= late_after_min && job.answers.count() >= answers_for_a_median &&
        1e3 * platform::seconds(age) >= medians_until_late * job.answers.quantile_ms(0.5))
      hedge(job, first, request);
  }
  if (is_any_left) hedger_->set(late_after_min / 2);
}

void Fetcher::hedge(Job& job, Ticket first, Request& request) {
  if (static_cast<double>(job.hedged_bytes) >=
      hedged_share_max * static_cast<double>(job.shelf->bytes_loaded))
    return;
  const auto is_awaited = [](const Need& need) {
    return need.fetch && need.attempt == 0 &&
           std::ranges::any_of(need.fetch->run.pins(), [](const auto& pin) { return pin->is_awaited; });
  };
  const auto any = std::ranges::find_if(request.needs, is_awaited);
  if (any == request.needs.end()) return;
  // The reader's Pacer holds back what is further ahead than its cache reaches. This node's cache stands for
  // it.
  const field::BrickKey key = any->fetch->run.first();
  const field::Description& field = job.shelf->field();
  if (any->fetch->urgency > server_.snapshots_that_fit(Moment::of(field, key.member, key.snapshot).member))
    return;

  request.is_hedged = true;
  ++job.hedges;
  const auto second_reader = [&](const Need& need) {
    return is_awaited(need) ? std::optional(reader_of(job, {need.fetch, need.part, 1})) : std::nullopt;
  };
  std::set<field::SlabKey> slabs;
  const std::span<const Need> needs = request.needs;
  for (std::size_t begin = 0, end = 0; begin < needs.size(); begin = end) {
    const std::optional<NodeId> reader = second_reader(needs[begin]);
    for (end = begin + 1; end < needs.size() && second_reader(needs[end]) == reader;) ++end;
    if (!reader || reader == request.reader) continue;
    const auto run = needs.subspan(begin, end - begin);
    send_ask(*reader, first + begin, run, false);
    for (const Need& need : run)
      if (slabs.insert(need.part.slab).second)
        job.hedged_bytes += field::Slabs(field, need.part.slab).bytes();
  }
}

void Fetcher::on_frame(Peer from, ByteView frame) {
  Message message;
  wire::Reader reader(frame);
  try {
    reader(message);
  } catch (const cereal::Exception&) {
    return;
  }
  if (relay_.take(from, message, frame.last(reader.left()))) return;
  if (Ask* ask = std::get_if<Ask>(&message)) return server_.on_ask(from, std::move(*ask));
  if (const Probe* probe = std::get_if<Probe>(&message)) return server_.on_probe(from, *probe);
  if (const Watch* watch = std::get_if<Watch>(&message)) return on_watch(from, *watch);
  if (const Progress* progress = std::get_if<Progress>(&message)) return server_.on_progress(from, *progress);

  if (const Delivery* delivery = std::get_if<Delivery>(&message)) {
    take_delivery(*delivery, frame.last(reader.left()));
  } else if (const Unknown* unknown = std::get_if<Unknown>(&message)) {
    for (const Ticket request : unknown->requests) repeat(request);
  } else {
    take_refusal(from, std::get<Refusal>(message));
  }
}

// The first reader may have lost nothing but the connection, so ask what it still knows.
void Fetcher::on_broken(Peer peer) {
  for (auto& [first, request] : requests_)
    if (request.reader != here && peer_of(request.reader) == peer) {
      request.ticks += ticks_to_probe;
      request.has_broken = true;
    }
}

// The need of that ticket, which counts as met from now on. Nothing if it is met, or has another size.
std::optional<Fetcher::Need> Fetcher::take(Ticket ticket, std::optional<std::size_t> bytes) {
  auto found = requests_.upper_bound(ticket);
  if (found == requests_.begin()) return std::nullopt;
  auto& [first, request] = *--found;
  if (ticket - first >= request.needs.size()) return std::nullopt;
  Need& need = request.needs[ticket - first];
  if (!need.fetch || bytes.value_or(need.part.bytes()) != need.part.bytes()) return std::nullopt;
  Need taken = std::move(need);
  if (--request.unmet > 0) return taken;
  jobs_.at(request.job).answers.add(platform_.clock.now() - request.sent_at);
  requests_.erase(found);
  return taken;
}

void Fetcher::take_delivery(const Delivery& delivery, ByteView floats) {
  const SharedView kept = platform_.network.keep(floats);
  floats = kept.view();
  for (const auto& [ticket, bytes] : delivery.bytes) {
    if (bytes > floats.size()) return;
    if (const std::optional<Need> need = take(ticket, bytes)) {
      need->fetch->run.shelf()->bytes_loaded += bytes;
      assembler_.take(need->fetch, need->part, kept.keep(floats.first(bytes)));
    }
    floats = floats.subspan(bytes);
  }
}

void Fetcher::on_slab(Ticket ticket, field::SharedSlab slab) {
  if (const std::optional<Need> need = take(ticket, std::nullopt))
    assembler_.take(need->fetch, need->part, std::move(slab));
}

void Fetcher::on_placed(Assembly& assembly) {
  auto& fetch = static_cast<Fetch&>(assembly);
  Job* job = --fetch.parts_missing == 0 || fetch.error ? job_of(fetch) : nullptr;
  if (job == nullptr) return;
  job->has_got_part |= fetch.error.has_value();
  if (fetch.parts_missing > 0) return;
  fetch.is_given_up ? fetch.run.give_up() : assembler_.finish(fetch);
  ++job->shelf->fetches_ended;
  for (const auto& waiter : fetch.waiters) waiter->wake({});
  job->fetches.erase(fetch.run.first());
  if (job->trouble && fetch.error) review(*job);
}

void Fetcher::take_refusal(Peer from, const Refusal& refusal) {
  const auto request = requests_.find(refusal.request);
  if (request == requests_.end()) return;
  if (const NodeId reader = request->second.reader;
      from != (reader == here ? SlabServer::here : peer_of(reader)))
    return;
  if (!refusal.error || refusal.error->kind == Error::Kind::unavailable)
    return move_on(refusal.request, refusal.error);
  // The source has changed or is damaged. A node fails a job only for what it has seen itself.
  if (request->second.reader != here) {
    for (Need& need : withdraw(refusal.request)) queue({std::move(need.fetch), need.part, attempt_here});
    return;
  }
  Job& job = jobs_.at(request->second.job);
  for (const Need& need : withdraw(refusal.request)) {
    // No step may ever read a brick that is merely held, as when all particles end before a gap in the wind.
    if (need.fetch->urgency != Ask::a_step_waits) {
      need.fetch->is_given_up = true;
      on_placed(*need.fetch);
    } else if (!job.trouble || job.trouble->kind == Error::Kind::unavailable) {
      job.trouble = refusal.error;
    }
  }
  review(job);
}

// Ends a request, and returns its unmet needs. What still comes for it is dropped.
std::vector<Fetcher::Need> Fetcher::withdraw(Ticket request) {
  const auto found = requests_.extract(request);
  if (!found) return {};
  std::erase_if(found.mapped().needs, [](const Need& need) { return !need.fetch; });
  return std::move(found.mapped().needs);
}

void Fetcher::repeat(Ticket request) {
  for (Need& need : withdraw(request)) {
    if (++need.repeats > repeats_max)
      need = {need.fetch, need.part, static_cast<std::uint8_t>(need.attempt + 1)};
    queue(std::move(need));
  }
}

void Fetcher::move_on(Ticket request, const std::optional<Error>& error) {
  const auto found = requests_.find(request);
  const bool was_to_former = found != requests_.end() && found->second.is_to_former;
  for (Need& need : withdraw(request)) {
    if (was_to_former) {
      ++need.formers_asked;
      queue(std::move(need));
      continue;
    }
    if (error) need.fetch->error = error;
    if (need.attempt >= attempt_here)
      resting_.push_back({std::move(need.fetch), need.part});
    else
      queue({std::move(need.fetch), need.part, static_cast<std::uint8_t>(need.attempt + 1), 0,
             need.lost_reader});
  }
}

// Of the request's reader. If one part has lost two readers, the job asks nobody for a while. Losses that
// have no part in common are no sign of a bad file.
void Fetcher::note_loss(Ticket ticket) {
  Request& request = requests_.at(ticket);
  Job& job = jobs_.at(request.job);
  const platform::Instant now = platform_.clock.now();
  // A file would soon take a reader of another zone too.
  const auto may_be_one_fault = [this](NodeId one, NodeId other) {
    const std::string& zone = view_->members[one].zone;
    return one == other || (zone == view_->members[other].zone && zone != view_->members[self_].zone);
  };
  for (Need& need : request.needs) {
    const NodeId first = std::exchange(need.lost_reader, request.reader);
    if (need.fetch && first != no_node && !may_be_one_fault(first, request.reader) &&
        (!job.held_at || now - *job.held_at > between_holds))
      job.held_at = now;
  }
}

std::vector<Ticket> Fetcher::requests_where(const std::function<bool(const Request&)>& condition) const {
  std::vector<Ticket> tickets;
  for (const auto& [first, request] : requests_)
    if (condition(request)) tickets.push_back(first);
  return tickets;
}

void Fetcher::on_tick() {
  probe_readers();
  // While nothing comes for a paused job, a few needs take turns to find out whether its source is back.
  for (auto& [id, job] : jobs_)
    job.retries_left =
        job.trouble && !std::exchange(job.has_got_part, false) ? paused_retries : resting_.size();
  for (Need& need : std::exchange(resting_, {})) {
    Job& job = *job_of(*need.fetch);
    if (job.retries_left == 0) {
      resting_.push_back(std::move(need));
      continue;
    }
    --job.retries_left;
    queue(std::move(need));
  }
  for (auto& [id, job] : jobs_) {
    for (const auto& [key, fetch] : job.fetches) ++fetch->ticks;
    review(job);
    if (!job.fetches.empty() && !ticker_->is_set()) ticker_->set(tick);
  }
}

void Fetcher::probe_readers() {
  const auto is_too_slow = [this](const Request& request) {
    return request.is_to_former && request.reader != here &&
           !is_punctual(jobs_.at(request.job), request.reader) && request.ticks >= ticks_for_the_slow;
  };
  for (const Ticket request : requests_where(is_too_slow)) {
    too_slow_.insert(requests_.at(request).reader);
    move_on(request);
  }
  std::map<Peer, Probe> probes;
  for (auto& [first, request] : requests_) {
    if (request.reader == here) continue;
    Probe& probe = probes[peer_of(request.reader)];
    if (++request.ticks < ticks_to_probe) continue;
    const auto ticks_between = probes_of_a_request.after(request.ticks * tick, 0) / tick;
    if (request.ticks % ticks_between == 0 || !platform_.network.reaches(peer_of(request.reader)))
      probe.requests.push_back(first);
  }
  for (auto& [peer, probe] : probes) {
    if (probe.requests.empty()) continue;
    if (!platform_.network.send(peer, Channel::wind, wire::encode(Message{probe})) ||
        !platform_.network.reaches(peer))
      for (const Ticket request : probe.requests) {
        // Mere silence is no sign of a bad file, since a crash breaks the connection.
        if (requests_.at(request).has_broken) note_loss(request);
        move_on(request);
      }
  }
}

// A failure stays. Other trouble lasts as long as a brick is late because of an error.
void Fetcher::review(Job& job) {
  if (!job.trouble || job.trouble->kind == Error::Kind::unavailable) {
    job.trouble.reset();
    for (const auto& [key, fetch] : job.fetches)
      if (!job.trouble && fetch->ticks >= ticks_to_trouble) job.trouble = fetch->error;
  }
  if (!job.trouble) return;
  for (const auto& [key, fetch] : job.fetches)
    for (const auto& waiter : std::exchange(fetch->waiters, {})) waiter->wake(tl::unexpected(*job.trouble));
}

}  // namespace tidewright::supply
