#include "store/remakes.hpp"

#include <fmt/format.h>

#include <charconv>

namespace tidewright::store {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t spool_bytes_max = 64 * MiB;
constexpr std::size_t releases_max = 4;
constexpr auto retry_interval = 1s;
constexpr auto traced_again_after = 60s;  // the wind may have been put right by then

std::string spool_name(std::uint64_t number) { return fmt::format("{:016x}.remade", number); }

}  // namespace

Remakes::Remakes(platform::Platform platform, const Log& log, Keep keep, std::function<void()> changed)
    : platform_(platform),
      log_(log),
      keep_(std::move(keep)),
      changed_(std::move(changed)),
      later_(platform.clock),
      retry_(platform.clock.alarm([this] { write_next(); })),
      try_again_(platform.clock.alarm([this] {
        for (const SharedRun& run : std::exchange(refuted_, {})) run->done();
      })) {}

void Remakes::expect(ChunkKey last, std::uint64_t outcome) {
  Shard& shard = shards_[{last.job, last.shard}];
  shard.last_leg = last.leg;
  shard.outcome = outcome;
  begun_at_.try_emplace(last.job, platform_.clock.now());
}

void Remakes::break_off(JobId job, std::uint32_t shard) {
  const auto found = shards_.find({job, shard});
  if (found != shards_.end()) found->second.run.reset();
}

void Remakes::keep(ChunkKey key, SharedBytes chunk, std::function<void()> done) {
  Shard& shard = shards_.at({key.job, key.shard});
  if (!shard.run || shard.run->next_leg != key.leg) shard.run = std::make_shared<Run>(Run{.job = key.job});
  const SharedRun run = shard.run;
  run->next_leg = key.leg + 1;
  if (key.leg == shard.last_leg) {
    shard.run.reset();
    run->done = std::exchange(done, nullptr);
    if (!Outcomes::match(shard.outcome, outcome_of(key.shard, load<ChunkHeader>(chunk->data()).tally))) {
      platform_.log.error("store: job {:016x}: shard {} came out differently, and is discarded", key.job,
                          key.shard);
      troubles_[key.job] = {
          Error::Kind::failure,
          "results that were traced again differ from those that were confirmed, and are "
          "discarded: the wind has changed, or the physics is not deterministic; bring back "
          "the nodes that hold the results, or the wind as it was"};
      refuted_.push_back(std::make_shared<Run>(Run{.job = key.job, .done = run->done}));
      if (!try_again_->is_set()) try_again_->set(traced_again_after);
      return changed_();
    }
  }
  arrivals_.push_back({run, std::move(chunk), std::move(done)});
  if (!retry_->is_set()) write_next();
}

void Remakes::write_next() {
  if (writing_ || arrivals_.empty()) return;
  const Arrival arrival = arrivals_.front();
  const auto header = load<ChunkHeader>(arrival.chunk->data());
  if (const std::string fault = log_.fault(header.bytes); !fault.empty()) return stumble(fault);
  if (spool_ && spool_->size >= spool_bytes_max) {
    platform_.disk.sync(spool_->name, [](const Result<>&) {});  // only so that it can be closed
    spool_.reset();
  }
  if (!spool_) spool_ = spools_.emplace_back(std::make_shared<Spool>(Spool{spool_name(platform_.random())}));
  const Piece piece{spool_, spool_->size, header.fingerprint, header.bytes};
  spool_->size += header.bytes;
  writing_ = true;
  platform_.disk.append(spool_->name, SharedView(arrival.chunk),
                        [this, arrival, piece](const Result<>& appended) {
                          writing_ = false;
                          if (!appended) spool_.reset();
                          if (arrival.run->dropped) return write_next();
                          if (!appended) return stumble("its disk is failing: " + appended.error().message);
                          const auto is_passing = [](const auto& trouble) {
                            return trouble.second.kind == Error::Kind::unavailable;
                          };
                          if (std::erase_if(troubles_, is_passing) > 0) changed_();
                          arrivals_.pop_front();
                          arrival.run->pieces.push_back(piece);
                          if (arrival.done) {
                            arrival.done();
                          } else {
                            proven_.push_back(arrival.run);
                            release_more();
                          }
                          write_next();
                        });
}

void Remakes::stumble(const std::string& why) {
  const Error trouble{Error::Kind::unavailable, "results that are traced again cannot be kept: " + why};
  if (troubles_.try_emplace(arrivals_.front().run->job, trouble).second) changed_();
  retry_->set(retry_interval);
}

// No other disk can stand in for this one, so the shards must have other homes. There they begin again, so a
// stall is borne until it has lasted as long as the repair had before it.
std::map<JobId, Error> Remakes::troubles(platform::Duration disk_stalled_for) const {
  std::map<JobId, Error> all = troubles_;
  if (disk_stalled_for == 0s) return all;
  const Error trouble{Error::Kind::unavailable,
                      "results that are traced again cannot be kept: its disk does not answer"};
  const auto waits = [&](JobId job) {
    if (2 * disk_stalled_for >= platform_.clock.now() - begun_at_.at(job)) all.try_emplace(job, trouble);
  };
  for (const Arrival& arrival : arrivals_) waits(arrival.run->job);
  for (const SharedRun& run : releasing_) waits(run->job);
  return all;
}

void Remakes::release_more() {
  for (; !proven_.empty() && releasing_.size() < releases_max; proven_.pop_front())
    release_next(releasing_.emplace_back(proven_.front()));
}

// If a chunk cannot be read back, the home ends all the same, and the coordinator has the rest traced again.
void Remakes::release_next(const SharedRun& run) {
  const auto end = [this, run] {
    if (run->dropped) return;
    run->pieces.clear();
    std::erase(releasing_, run);
    run->done();
    release_more();
    sweep();
  };
  if (run->pieces.empty()) return later_(end);
  const Piece& piece = run->pieces.front();
  platform_.disk.read(piece.spool->name, piece.offset, piece.bytes, [this, run, end](Result<Bytes> chunk) {
    if (run->dropped) return;
    const std::optional<ChunkHeader> header = chunk ? check_chunk(*chunk) : std::nullopt;
    if (!header || header->fingerprint != run->pieces.front().fingerprint) return end();
    run->pieces.pop_front();
    keep_(std::make_shared<const Bytes>(std::move(*chunk)), [this, run] { release_next(run); });
  });
}

void Remakes::stop(JobId job) {
  const auto drop = [job](const SharedRun& run) {
    if (run->job != job) return false;
    run->pieces.clear();
    return run->dropped = true;
  };
  std::erase_if(shards_, [job](const auto& shard) { return shard.first.first == job; });
  begun_at_.erase(job);
  std::erase_if(arrivals_, [&](const Arrival& arrival) { return drop(arrival.run); });
  std::erase_if(proven_, drop);
  std::erase_if(releasing_, drop);
  std::erase_if(refuted_, drop);
  if (troubles_.erase(job) > 0) changed_();
  release_more();
  sweep();
}

void Remakes::sweep() {
  if (spool_.use_count() == 2) spool_.reset();  // no piece lies in it
  std::erase_if(spools_, [this](const std::shared_ptr<Spool>& spool) {
    if (spool.use_count() > 1) return false;
    platform_.disk.remove(spool->name, [](const Result<>&) {});
    return true;
  });
}

void Remakes::on_listing(const Log::Listing& listing) {
  sweep();
  for (const auto& [name, size, edition] : listing) {
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number, 16);
    if (name.ends_with(".remade") && name == spool_name(number) &&
        std::ranges::count(spools_, name, &Spool::name) == 0) {
      platform_.disk.remove(name, [](const Result<>&) {});
    }
  }
}

}  // namespace tidewright::store
