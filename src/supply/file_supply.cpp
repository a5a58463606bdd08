// The asker's half: splits a brick into parts, asks each part's reader, and goes on until it has them.
#include "supply/file_supply.hpp"

#include "supply/slab_server.hpp"

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

// Silence is counted in ticks and not in seconds, so that our own pause is not held against a reader.
constexpr platform::Duration tick = 250ms;
constexpr int ticks_to_repeat = 2;
constexpr int ticks_to_give_up = 12;
constexpr int readers_tried_max = 2;  // and then we read it ourselves
constexpr platform::Duration shunned_for = 10s;
constexpr platform::Duration credit_poll = 2ms;
constexpr std::size_t foretold_max = 4096;
constexpr std::size_t cutting_bytes_wanted = 2 * MiB;  // for one thread at a time: about a millisecond

constexpr NodeId here = SlabServer::here;

}  // namespace

struct FileSupply::Parts final : exchange::Post::Reader, SlabServer::Asker {
  struct Need {
    field::Part part;
    NodeId reader = here;
    int readers_tried = 0;
    int silent_ticks = 0;
    bool queued = false;
    bool met = false;  // or being cut, or given up
  };
  struct Fetch {
    JobId job;
    field::BrickKey key;
    std::shared_ptr<float> values;
    std::function<void(Result<>)> done;
    std::vector<Need> needs;  // their tickets count up from the fetch's own
    std::size_t unmet;
    Result<> result;
    std::size_t being_cut = 0;
  };
  struct Cut {
    field::SharedSlab slab;
    field::Box box;
    std::shared_ptr<float> values;  // in which `to` lies
    field::Destination to;
  };
  struct Cutting {
    std::vector<Cut> cuts;
    std::vector<Ticket> fetches;  // one for each cut
    std::size_t bytes = 0;
  };
  struct Running {
    std::shared_ptr<const FileJob> job;
    std::uint64_t bytes_received = 0;
    std::set<field::SlabKey> foretold;
  };
  struct Unsent {
    std::deque<Ticket> tickets;
    std::vector<field::SlabKey> soon;
  };
  using Fetches = std::map<Ticket, Fetch>;

  Parts(platform::Platform given, exchange::Post& given_post, platform::Background& given_cutters,
        std::size_t field_memory_bytes)
      : platform(given),
        post(given_post),
        cutters(given_cutters),
        server(given, given_post, *this, field_memory_bytes) {
    post.subscribe(exchange::Topic::supply, *this);
  }

  NodeId reader_of(const FileJob& job, field::SlabKey slab) const {
    if (!view || view->members.empty()) return here;
    const NodeId reader = job.reader_of(slab, view->members.size(), hand_bytes_max,
                                        [&](NodeId node) { return is_usable(node); });
    return reader == self || reader == no_node ? here : reader;
  }

  bool is_usable(NodeId node) const {
    const auto found = shunned_until.find(node);
    return view->present(node) && (found == shunned_until.end() || found->second <= platform.clock.now());
  }

  void begin(Fetch fetch) {
    Running& running = jobs.at(fetch.job);
    for (const field::Part& part : field::parts_of(running.job->bricks(), fetch.key))
      fetch.needs.push_back({part});
    fetch.unmet = fetch.needs.size();
    Ticket ticket = std::exchange(next_ticket, next_ticket + fetch.needs.size());
    Fetch& placed = fetches.emplace(ticket, std::move(fetch)).first->second;
    for (Need& need : placed.needs) {
      assign(placed.job, ticket++, need, reader_of(*running.job, need.part.slab));
      foretell(placed.job, running, need.part.slab);
    }
  }

  // The same slab of the next snapshot has another reader, who cannot guess that it will be wanted.
  void foretell(JobId id, Running& running, field::SlabKey slab) {
    const std::optional<std::uint32_t> next = running.job->after(slab.snapshot);
    if (!next) return;
    slab.snapshot = *next;
    if (running.foretold.size() == foretold_max) running.foretold.clear();
    if (!running.foretold.insert(slab).second || !running.job->has(slab)) return;
    std::vector<field::SlabKey>& soon = unsent[{reader_of(*running.job, slab), id}].soon;
    if (soon.size() < wants_per_ask_max) soon.push_back(slab);
  }

  void assign(JobId id, Ticket ticket, Need& need, NodeId reader) {
    need = {need.part, need.readers_tried < readers_tried_max ? reader : here, need.readers_tried + 1};
    ask(id, ticket, need);
  }

  void ask(JobId id, Ticket ticket, Need& need) {
    if (std::exchange(need.queued, true)) return;
    unsent[{need.reader, id}].tickets.push_back(ticket);
    wake();
    if (need.reader != here && !ticker->is_set()) ticker->set(tick);
  }

  // What is asked within one turn of the event loop goes in one letter to each reader.
  void wake() {
    if (!std::exchange(awake, true)) alarm->set({});
  }

  void work() {
    awake = false;
    if (!cutting.cuts.empty()) begin_cutting();
    for (auto next = unsent.begin(); next != unsent.end();)
      next = send(next->first.first, next->first.second, next->second) ? unsent.erase(next) : ++next;
    if (!unsent.empty()) alarm->set(credit_poll);
    while (!finished.empty()) {
      Fetch fetch = std::move(finished.front());
      finished.pop_front();
      fetch.values.reset();
      fetch.done(std::move(fetch.result));
    }
  }

  // True once nothing is left to send.
  bool send(NodeId to, JobId id, Unsent& queue) {
    const auto still_wanted = [&](Ticket ticket) {
      Need* need = find(ticket).second;
      return need && need->reader == to ? need : nullptr;
    };
    do {
      while (!queue.tickets.empty() && !still_wanted(queue.tickets.front())) queue.tickets.pop_front();
      if (to != here && !post.has_credit(to)) return queue.tickets.empty();  // hints are not worth a wait
      Ask letter{id, {}, std::exchange(queue.soon, {})};
      for (; !queue.tickets.empty() && letter.wants.size() < wants_per_ask_max; queue.tickets.pop_front())
        if (Need* need = still_wanted(queue.tickets.front())) {
          need->queued = false;
          letter.wants.push_back({queue.tickets.front(), need->part.slab, need->part.box});
        }
      if (to == here)
        server.on_ask(here, std::move(letter));
      else if (!letter.wants.empty() || !letter.soon.empty())
        post.send(to, exchange::Topic::supply, wire::encode(FileLetter{std::move(letter)}), {});
    } while (!queue.tickets.empty());
    return true;
  }

  // Null, unless that need is still unmet.
  std::pair<Fetches::iterator, Need*> find(Ticket ticket) {
    auto fetch = fetches.upper_bound(ticket);
    if (fetch == fetches.begin()) return {};
    const Ticket index = ticket - (--fetch)->first;
    std::vector<Need>& needs = fetch->second.needs;
    return {fetch, index < needs.size() && !needs[index].met ? &needs[index] : nullptr};
  }

  void each_remote_need(const std::function<void(JobId, Ticket, Need&)>& visit) {
    for (auto& [first, fetch] : fetches)
      for (std::size_t i = 0; i < fetch.needs.size(); ++i)
        if (Need& need = fetch.needs[i]; !need.met && need.reader != here) visit(fetch.job, first + i, need);
  }

  void leave_unusable_readers() {
    each_remote_need([&](JobId id, Ticket ticket, Need& need) {
      if (!is_usable(need.reader)) assign(id, ticket, need, reader_of(*jobs.at(id).job, need.part.slab));
    });
  }

  void on_tick() {
    each_remote_need([&](JobId id, Ticket ticket, Need& need) {
      if (!ticker->is_set()) ticker->set(tick);
      if (++need.silent_ticks < ticks_to_give_up) {
        if (need.silent_ticks % ticks_to_repeat == 0) ask(id, ticket, need);
      } else if (is_usable(need.reader)) {
        platform.log.warn("node {} does not answer for wind files; others will read its share", need.reader);
        shunned_until[need.reader] = platform.clock.now() + shunned_for;
      }
    });
    leave_unusable_readers();
  }

  void on_letter(NodeId from, ByteView bytes) override {
    FileLetter letter;
    wire::Reader reader(bytes);
    try {
      reader(letter);
    } catch (const cereal::Exception&) {
      return;
    }
    const auto asked_of_sender = [&](Ticket ticket) {
      auto found = find(ticket);
      if (found.second && found.second->reader != from) found.second = nullptr;
      return found;
    };
    if (Ask* asked = std::get_if<Ask>(&letter)) {
      server.on_ask(from, std::move(*asked));
    } else if (const Delivery* delivery = std::get_if<Delivery>(&letter)) {
      take(*delivery, bytes.last(reader.left()));
    } else if (const Coming* coming = std::get_if<Coming>(&letter)) {
      for (const Ticket ticket : coming->tickets)
        if (Need* need = asked_of_sender(ticket).second) need->silent_ticks = 0;
    } else {
      for (const Ticket ticket : std::get<Refusal>(letter).tickets)
        if (const auto [fetch, need] = asked_of_sender(ticket); need)
          assign(fetch->second.job, ticket, *need, here);
    }
  }

  void take(const Delivery& delivery, ByteView body) {
    if (const auto found = jobs.find(delivery.job); found != jobs.end())
      found->second.bytes_received += body.size();
    for (const auto& [ticket, bytes] : delivery.bytes) {
      if (bytes > body.size()) return;
      on_values(ticket, body.first(bytes));
      body = body.subspan(bytes);
    }
  }

  void on_values(Ticket ticket, ByteView floats) {
    const auto [fetch, need] = find(ticket);
    if (!need || floats.size() != need->part.bytes()) return;
    field::paste(need->part.box, floats.data(), destination_of(fetch->second, *need));
    need->met = true;
    --fetch->second.unmet;
    finish_if_over(fetch);
  }

  void on_slab(Ticket ticket, field::SharedSlab slab) override {
    const auto [found, need] = find(ticket);
    if (!need) return;
    Fetch& fetch = found->second;
    need->met = true;
    --fetch.unmet;
    ++fetch.being_cut;
    cutting.cuts.push_back({std::move(slab), need->part.box, fetch.values, destination_of(fetch, *need)});
    cutting.fetches.push_back(found->first);
    cutting.bytes += need->part.bytes();
    cutting.bytes < cutting_bytes_wanted ? wake() : begin_cutting();
  }

  void begin_cutting() {
    Cutting begun = std::exchange(cutting, {});
    cutters.run(
        [cuts = std::move(begun.cuts)] {
          for (const Cut& cut : cuts) cut.slab->cut(cut.box, cut.to);
        },
        [tickets = std::move(begun.fetches), parts = std::weak_ptr(alive)] {
          if (const auto still = parts.lock()) (*still)->finish_cutting(tickets);
        });
  }

  void finish_cutting(const std::vector<Ticket>& tickets) {
    for (const Ticket ticket : tickets) {
      const auto fetch = fetches.find(ticket);
      if (fetch == fetches.end()) continue;  // its job has stopped
      --fetch->second.being_cut;
      finish_if_over(fetch);
    }
    server.wake();
  }

  field::Destination destination_of(const Fetch& fetch, const Need& need) const {
    return field::destination_of(jobs.at(fetch.job).job->bricks(), fetch.key.brick, need.part,
                                 fetch.values.get());
  }

  void on_error(Ticket ticket, const Error& error) override {
    const auto [found, need] = find(ticket);
    if (!need) return;
    found->second.result = tl::unexpected(error);
    for (Need& other : found->second.needs) other.met = true;
    found->second.unmet = 0;
    finish_if_over(found);
  }

  // Its caller hears later, when it is free to fetch or stop whatever it likes.
  void finish_if_over(Fetches::iterator fetch) {
    if (fetch->second.unmet > 0 || fetch->second.being_cut > 0) return;
    finished.push_back(std::move(fetches.extract(fetch).mapped()));
    wake();
  }

  platform::Platform platform;
  exchange::Post& post;
  platform::Background& cutters;
  SlabServer server;
  std::unique_ptr<platform::Alarm> alarm = platform.clock.alarm([this] { work(); });
  std::unique_ptr<platform::Alarm> ticker = platform.clock.alarm([this] { on_tick(); });
  bool awake = false;
  std::shared_ptr<const membership::View> view;
  NodeId self = no_node;
  std::size_t hand_bytes_max = 0;
  std::map<NodeId, platform::Instant> shunned_until;
  std::map<JobId, Running> jobs;
  Ticket next_ticket = platform.random() / 2;
  Fetches fetches;
  std::deque<Fetch> finished;
  std::map<std::pair<NodeId, JobId>, Unsent> unsent;
  Cutting cutting;  // not yet begun
  std::shared_ptr<Parts*> alive = std::make_shared<Parts*>(this);
};

FileSupply::FileSupply(platform::Platform platform, exchange::Post& post, platform::Background& cutters,
                       std::size_t field_memory_bytes)
    : parts_(std::make_unique<Parts>(platform, post, cutters, field_memory_bytes)) {}

FileSupply::~FileSupply() = default;

void FileSupply::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  parts_->view = std::move(view);
  parts_->self = self;
  // All nodes must deal alike, so the one with the least memory sets the size.
  if (const auto& members = parts_->view->members; !members.empty()) {
    const auto least = std::ranges::min_element(members, {}, &membership::Member::field_memory_bytes);
    parts_->hand_bytes_max = SlabServer::read_bytes_with(least->field_memory_bytes);
  }
  parts_->server.set_cluster_size(std::max<std::size_t>(
      std::ranges::count(parts_->view->members, membership::Standing::present, &membership::Member::standing),
      1));
  parts_->leave_unusable_readers();
}

void FileSupply::start(JobId id, job::SharedJob job, std::size_t homes_bytes) {
  if (parts_->jobs.contains(id)) return;
  const auto known = std::make_shared<const FileJob>(std::move(job));
  parts_->jobs[id].job = known;
  parts_->server.start(id, known, homes_bytes);
}

void FileSupply::stop(JobId id) {
  parts_->jobs.erase(id);
  parts_->server.stop(id);
  std::erase_if(parts_->fetches, [&](const auto& entry) { return entry.second.job == id; });
  std::erase_if(parts_->finished, [&](const Parts::Fetch& fetch) { return fetch.job == id; });
  std::erase_if(parts_->unsent, [&](const auto& entry) { return entry.first.second == id; });
}

void FileSupply::fetch(JobId id, field::BrickKey key, std::shared_ptr<float> values,
                       std::function<void(Result<>)> done) {
  TW_CHECK(parts_->jobs.contains(id));
  parts_->begin({id, key, std::move(values), std::move(done)});
}

std::size_t FileSupply::share_bytes(const field::Description& field) const {
  return parts_->server.share_bytes(field);
}

std::uint32_t FileSupply::lead_max(JobId id) const { return parts_->server.reach(id).lead_max; }

std::uint64_t FileSupply::bytes_loaded(JobId id) const {
  const auto found = parts_->jobs.find(id);
  return found == parts_->jobs.end() ? 0 : found->second.bytes_received + parts_->server.bytes_read(id);
}

}  // namespace tidewright::supply
