#include "store/store.hpp"

#include "store/checker.hpp"
#include "store/checkpoint_finder.hpp"
#include "store/manifest.hpp"
#include "store/paper_files.hpp"
#include "store/papers.hpp"
#include "store/query/answerer.hpp"
#include "store/remakes.hpp"
#include "store/repairer.hpp"
#include "store/replicator.hpp"
#include "store/scrubber.hpp"
#include "store/seeds.hpp"
#include "store/server.hpp"
#include "store/watched_disk.hpp"

namespace tidewright::store {
namespace {

// A node takes its own chunks, and as many again from others, though seldom evenly.
std::size_t unsynced_bytes_max(std::size_t unstored_bytes) { return 4 * unstored_bytes - 32 * MiB; }

}  // namespace

struct Store::Parts final : platform::Network::Receiver {
  Parts(platform::Platform given, ClusterId cluster, Opening opening, std::size_t unstored_bytes)
      : own_seeds(seeds_tally(cluster)),
        disk(given.disk, given.clock, [this] { on_disk_change(); }),
        platform{given.clock,      given.network, disk,         given.registry,
                 given.background, given.objects, given.random, given.log},
        announcement(platform.clock.alarm([this] { announce(); })),
        checker(platform.background, unstored_bytes),
        shelf(platform, unsynced_bytes_max(unstored_bytes), [this] { changed(); }),
        scrubber(platform.clock, shelf),
        courier(platform, shelf,
                [this](const Ticket& ticket, const Verdict& verdict) { on_verdict(ticket, verdict); }),
        replicator(platform.clock, courier, [this] { changed(); }),
        repairer(platform.clock, shelf, courier, unstored_bytes / 2),
        finder(platform, shelf),
        server(platform.clock, platform.network, shelf),
        answerer(platform, shelf),
        papers(platform, shelf, cluster, opening, [this] { changed(); }),
        manifest(disk, shelf.log(), papers.buried()),
        drains(disk, cluster, [this] { changed(); }),
        list(disk, burial_seal(cluster, opening), [this] { changed(); }),
        remakes(platform, shelf.log(), std::bind_front(&Parts::keep_proven, this), [this] { changed(); }) {
    shelf.on_listing([this](const Log::Listing& listing) {
      list.on_listing(listing);
      papers.on_listing(listing);
      manifest.on_listing(listing);
      drains.on_listing(listing);
      remakes.on_listing(listing);
    });
    shelf.on_new_file([this](JobId job) { manifest.note(job); });
    given.network.listen(platform::Channel::store, *this);
  }

  void on_frame(platform::Peer from, ByteView frame) override {
    if (const std::optional<Message> message = decode_message(frame)) {
      std::visit([&](const auto& body) { handle(from, body); }, *message);
    }
  }
  void on_readers_frame(platform::Peer from, ByteView frame) override {
    const std::optional<Message> message = decode_message(frame);
    if (message && (std::holds_alternative<ReadSlices>(*message) || std::holds_alternative<Query>(*message) ||
                    std::holds_alternative<Verify>(*message))) {
      on_frame(from, frame);
    }
  }
  void on_broken(platform::Peer peer) override { courier.on_broken(peer); }

  // A restore may go by a view from before the drain began.
  bool is_barred_by_drain(const Ticket& ticket) const {
    return ticket.confirmed && view && self < view->members.size() &&
           view->members[self].service == membership::Service::draining &&
           shelf.readable(ticket.key) == nullptr;
  }

  void handle(platform::Peer from, const Put& put) {
    if (is_barred_by_drain(put.ticket))
      return answer(from, put.ticket, {Verdict::Kind::refused, "it is draining"});
    checker.check(
        put.ticket, platform.network.keep(put.chunk), [this, from, ticket = put.ticket](SharedView chunk) {
          shelf.put(ticket, std::move(chunk),
                    [this, from, ticket](Verdict verdict) { answer(from, ticket, std::move(verdict)); });
        });
  }
  void handle(platform::Peer from, const Ask& ask) {
    answer(from, ask.ticket,
           checker.has(ask.ticket.key) ? Verdict{Verdict::Kind::wait} : shelf.ask(ask.ticket));
  }
  void handle(platform::Peer, const Answer& body) { courier.on_answer(body); }
  void handle(platform::Peer from, const Fetch& request) { server.serve(from, request); }
  void handle(platform::Peer, const Fetched& fetched) { finder.on_fetched(fetched); }
  void handle(platform::Peer from, const ReadSlices& request) { server.serve(from, request); }
  void handle(platform::Peer from, const Query& query) {
    answerer.serve(from, query, view && self < view->members.size() ? view->members[self].threads : 1);
  }
  void handle(platform::Peer from, const Verify& request) {
    if (request.from == ChunkKey{request.from.job}) papers.check(request.from.job);
    if (!request.deed) return server.serve(from, request, disk.stalled_for());
    send(platform.network, from, Busy{request.id, disk.stalled_for() / std::chrono::seconds(1)});
    if (!papers.loaded()) return;
    platform.disk.uncache(deed_name(request.from.job), 0, 64 * MiB);
    papers.read(request.from.job, [this, from, request](const Deed& deed) {
      const auto filed = papers.filed().find(request.from.job);
      const Filed found{!deed.definition.empty(), deed.stamp,
                        filed == papers.filed().end() || filed->second.doubted};
      send(platform.network, from,
           Verified{.id = request.id, .disk = shelf.log().disk().value_or(0), .deed = found});
    });
  }
  void handle(platform::Peer, const auto& /*for_a_client*/) {}

  void answer(platform::Peer to, const Ticket& ticket, Verdict verdict) {
    send(platform.network, to, Answer{ticket, shelf.log().disk().value_or(0), std::move(verdict)});
  }

  void on_verdict(const Ticket& ticket, const Verdict& verdict) {
    repairer.on_verdict(ticket, verdict);
    if (verdict.kind == Verdict::Kind::differs) return note_difference(ticket.key.job, verdict.detail);
    replicator.on_verdict(ticket, verdict);
  }

  void keep(SharedBytes chunk, std::function<void()> done) {
    const auto header = load<ChunkHeader>(chunk->data());
    if (const SharedBytes other = replicator.pending(header.key);
        other && load<ChunkHeader>(other->data()).fingerprint != header.fingerprint) {
      note_difference(header.key.job, describe_difference(*other, *chunk));
    }
    if (differences.contains(header.key.job)) return;
    repairer.note_new_chunk();
    replicator.keep(std::move(chunk), std::move(done));
  }

  void keep_proven(SharedBytes chunk, std::function<void()> done) {
    repairer.note_new_chunk();
    replicator.keep(std::move(chunk), std::move(done), true);
  }

  void note_difference(JobId job, const std::string& where) {
    replicator.stop(job);
    const std::string message = "the physics is not deterministic: two runs gave different results for " +
                                where + ". It may depend only on the particle, the field and `random`";
    if (!differences.try_emplace(job, message).second) return;
    platform.log.error("store: job {:016x}: {}", job, message);
    changed();
  }

  void on_disk_change() {
    platform.log.warn("store: {}", disk.counts() ? "its disk answers again" : disk.fault());
    shelf.set_dead(disk.is_dead() ? disk.fault() : "");
    papers.set_disk_counts(disk.counts());
    all_have_changed = true;
    changed();
  }

  // A disk that hangs or is dead may answer again, so its chunks are still offered. But they do not count.
  std::vector<Holding> as_reported(std::vector<Holding> synced, const std::vector<Holding>& unsynced) const {
    for (Holding& holding : synced) holding.synced = disk.counts();
    for (const Holding& holding : unsynced) synced.emplace_back(holding).synced = false;
    return synced;
  }

  Unseen unseen() const {
    std::set<JobId> ids = shelf.unread();
    ids.insert(manifest.missed().begin(), manifest.missed().end());
    if (!manifest.is_whole() || ids.size() > Unseen::ids_max) return {.is_any = true};
    return {.ids = {ids.begin(), ids.end()}};
  }

  void changed() {
    ++changes;
    if (!announcement->is_set()) announcement->set({});
  }
  void announce() const {
    if (listener) listener();
  }

  const Tally own_seeds;
  WatchedDisk disk;
  bool all_have_changed = false;
  platform::Platform platform;
  std::function<void()> listener;
  std::uint64_t changes = 0;
  std::unique_ptr<platform::Alarm> announcement;
  std::shared_ptr<const membership::View> view;
  NodeId self = no_node;
  std::map<JobId, std::string> differences;

  Checker checker;
  Shelf shelf;
  Scrubber scrubber;
  Courier courier;
  Replicator replicator;
  Repairer repairer;
  CheckpointFinder finder;
  Server server;
  query::Answerer answerer;
  Papers papers;
  Manifest manifest;
  DrainNotes drains;
  DiskListFile list;
  Remakes remakes;
};

Store::Store(platform::Platform platform, ClusterId cluster, std::size_t particle_memory_bytes,
             Opening opening)
    : parts_(std::make_unique<Parts>(platform, cluster, opening, unstored_bytes_max(particle_memory_bytes))) {
}
Store::~Store() = default;

std::optional<DiskId> Store::disk() const { return parts_->shelf.log().disk(); }

void Store::on_change(std::function<void()> changed) {
  parts_->listener = std::move(changed);
  parts_->changed();
}

std::uint64_t Store::changes() const { return parts_->changes; }

void Store::set_view(std::shared_ptr<const membership::View> view, NodeId self) {
  parts_->view = view;
  parts_->self = self;
  parts_->courier.set_view(view, self);
  parts_->replicator.set_view(view, self);
  parts_->repairer.set_view(view);
  parts_->drains.set_view(view);
}

void Store::keep(ChunkKey key, SharedBytes chunk, std::function<void()> done) {
  const std::optional<ChunkHeader> header = read_header(*chunk);
  TW_CHECK(header && header->key == key && header->bytes == chunk->size());
  if (parts_->remakes.expects(key)) return parts_->remakes.keep(key, std::move(chunk), std::move(done));
  parts_->keep(std::move(chunk), std::move(done));
}

void Store::expect(ChunkKey last, std::uint64_t outcome) { parts_->remakes.expect(last, outcome); }

void Store::fetch_checkpoint(ChunkKey key, std::vector<NodeId> holders,
                             std::function<void(Result<Checkpoint>)> done) {
  parts_->remakes.break_off(key.job, key.shard);
  if (holders.empty()) return parts_->finder.fetch(key, {}, std::move(done));  // which needs no view
  TW_CHECK(parts_->view);
  const membership::View& view = *parts_->view;
  std::ranges::stable_partition(holders, [&](NodeId node) { return view.present(node); });
  std::vector<platform::Peer> peers;
  for (const NodeId node : holders) {
    if (node == parts_->self || node >= view.members.size()) continue;
    peers.push_back(parts_->platform.network.peer(view.members[node].address));
  }
  parts_->finder.fetch(key, std::move(peers), std::move(done));
}

void Store::stop(JobId job) {
  parts_->replicator.stop(job);
  parts_->finder.stop(job);
  parts_->remakes.stop(job);
}

void Store::erase(JobId job) {
  stop(job);
  parts_->differences.erase(job);
  parts_->manifest.erase(job);
  parts_->shelf.erase(job);
}

void Store::copy(const CopyOrder& order) { parts_->repairer.copy(order); }

void Store::keep_seeds(JobId job, std::uint32_t piece, const Bytes& rows, std::function<void()> done) {
  parts_->keep(seal_sums({seeds_id(job), piece, 0}, {&rows, 1}, parts_->own_seeds), std::move(done));
}

void Store::drop_seeds(JobId job) {
  const auto* held = parts_->shelf.readable_from({seeds_id(job)});
  if (held != nullptr && held->first.job == seeds_id(job) && is_checked() && !parts_->papers.may_have(job) &&
      held->second.tally.digest == parts_->own_seeds.digest)
    erase(seeds_id(job));
}

void Store::file(JobId job, Deed deed) {
  // A deed is filed as its job is taken, and as it ends: when its seeds, and its results, are whole.
  if (deed.bytes() > 0)
    for (const JobId id : {seeds_id(job), job}) parts_->manifest.note(id);
  parts_->papers.file(job, std::move(deed));
}

void Store::read_deed(JobId job, std::function<void(Deed)> done) {
  parts_->papers.read(job, std::move(done));
}

void Store::bury(JobId job, std::uint64_t affirmed) { parts_->papers.bury(job, affirmed); }

bool Store::has_read_deeds() const { return parts_->papers.loaded(); }

const std::map<JobId, Filed>& Store::deeds() const { return parts_->papers.filed(); }

const std::set<JobId>& Store::buried() const { return parts_->papers.buried(); }

bool Store::has_noted_burials() const { return parts_->papers.has_noted_burials(); }

void Store::keep_list(DiskList list) { parts_->list.keep(std::move(list)); }

const DiskList& Store::list() const { return parts_->list.list(); }

ListState Store::list_state() const {
  return {.is_read = parts_->list.is_read() && parts_->papers.loaded(),
          .version = list().version,
          .is_synced = parts_->list.is_synced(),
          .has_jobs = !deeds().empty() || !buried().empty(),
          .predates_lists = parts_->list.predates_lists(),
          .lost_serial = parts_->list.lost_serial(),
          .has_unread_notes = parts_->papers.has_unread_burials(),
          .is_damaged = parts_->list.is_damaged() || parts_->papers.has_lost_burials()};
}

std::vector<JobId> Store::jobs() const {
  std::set<JobId> jobs;
  for (const auto& [name, file] : parts_->shelf.log().files()) jobs.insert(file.job);
  return {jobs.begin(), jobs.end()};
}

std::vector<Holding> Store::holdings() const { return parts_->shelf.inventory().holdings(); }

std::vector<Holding> Store::readable() const {
  return parts_->as_reported(holdings(), parts_->shelf.unsynced().holdings());
}

std::map<ShardKey, std::vector<Holding>> Store::take_changed() {
  std::map<ShardKey, std::vector<Holding>> changed;
  if (std::exchange(parts_->all_have_changed, false))
    for (const Holding& holding : readable()) changed[{holding.job, holding.shard}].push_back(holding);
  Shelf& shelf = parts_->shelf;
  for (const ShardKey& shard : shelf.take_changed())
    changed[shard] = parts_->as_reported(shelf.inventory().holdings(shard), shelf.unsynced().holdings(shard));
  return changed;
}

bool Store::is_checked() const {
  return parts_->shelf.checked() && parts_->papers.loaded() && parts_->drains.loaded() &&
         parts_->list.is_read();
}

DiskHealth Store::health() const {
  const Shelf& shelf = parts_->shelf;
  return {.free_bytes = parts_->platform.disk.free_bytes(),
          .held_bytes = shelf.inventory().bytes(),
          .checked = is_checked(),
          .fault = parts_->disk.counts() ? shelf.fault() : parts_->disk.fault(),
          .reserve_bytes = parts_->shelf.log().reserve_bytes(),
          .volume = parts_->platform.disk.volume(),
          .unheeded = parts_->drains.unheeded(),
          .noting = parts_->drains.is_writing() && parts_->disk.stalled_for() == platform::Duration(),
          .services_noted = parts_->drains.noted(),
          .unseen = parts_->unseen(),
          .list = list_state()};
}

std::map<JobId, Error> Store::troubles() const {
  std::map<JobId, Error> troubles = parts_->remakes.troubles(parts_->disk.stalled_for());
  for (const auto& [job, reason] : parts_->replicator.blocked())
    troubles[job] = {Error::Kind::unavailable, reason};
  for (const auto& [job, message] : parts_->differences) troubles[job] = {Error::Kind::failure, message};
  return troubles;
}

}  // namespace tidewright::store
