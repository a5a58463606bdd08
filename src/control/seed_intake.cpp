#include "control/seed_intake.hpp"

#include "store/seeds.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t uploads_max = 16;
constexpr std::chrono::seconds trouble_borne{10}, silence_borne{120};

}  // namespace

void SeedIntake::take(const ask::UploadSeeds& piece, Done done) {
  if (piece.rows.empty() || piece.rows.size() > 2 * seed_piece_bytes)
    return done(Error{Error::Kind::failure, "a piece of the job's seeds is empty, or too large"});
  const auto known = uploads_.find(piece.job);
  if (known != uploads_.end() && known->second.piece == piece.piece) {
    known->second.done = std::move(done);
    return;
  }
  if (known != uploads_.end() || uploads_.size() >= uploads_max)
    return done(Error{Error::Kind::unavailable, "other seeds are being stored"});
  uploads_[piece.job] = {piece.piece, clock_.now(), std::move(done),
                         vault_ != nullptr ? piece.rows : Bytes()};
  store_.keep_seeds(piece.job, piece.piece, piece.rows,
                    std::bind_front(&SeedIntake::on_stored, this, piece.job, piece.piece));
}

// The store goes first, since it leaves etcd its room on a disk that they share.
void SeedIntake::on_stored(JobId job, std::uint32_t piece) {
  if (!uploads_.contains(job) || uploads_.at(job).rows.empty()) return finish(job, Accepted{});
  vault_->keep(job, piece, uploads_.at(job).rows, [this, job, piece](const Result<>& kept) {
    if (!uploads_.contains(job) || uploads_.at(job).piece != piece) return;
    if (kept) return finish(job, Accepted{});
    finish(job, Error{Error::Kind::failure,
                      "the job's seeds cannot be kept beside etcd: " + kept.error().message});
  });
}

void SeedIntake::recall(const std::vector<std::pair<JobId, std::uint32_t>>& pieces) {
  if (vault_ == nullptr || !recalled_.empty()) return;
  recalled_.assign(pieces.rbegin(), pieces.rend());
  recall_next();
}

void SeedIntake::restore(const ask::UploadSeeds& piece) {
  if (!uploads_.contains(piece.job)) take(piece, [](const Answer&) {});
}

void SeedIntake::recall_next() {
  if (recalled_.empty()) return;
  vault_->fetch(recalled_.back().first, recalled_.back().second, [this](const Bytes& rows) {
    const auto [job, piece] = recalled_.back();
    const auto go_on = [this](const Answer&) {
      recalled_.pop_back();
      recall_next();
    };
    if (rows.empty() || uploads_.contains(job)) return go_on({});
    uploads_[job] = {piece, clock_.now(), go_on};
    store_.keep_seeds(job, piece, rows, std::bind_front(&SeedIntake::on_stored, this, job, piece));
  });
}

void SeedIntake::take_troubles(std::map<JobId, Error>& troubles) {
  std::map<JobId, std::string> hopeless;
  for (const auto& [job, upload] : uploads_) {
    const auto trouble = troubles.extract(store::seeds_id(job));
    if (trouble && clock_.now() - upload.since > trouble_borne) hopeless[job] = trouble.mapped().message;
    // The store never answers for seeds that were erased meanwhile.
    if (clock_.now() - upload.since > silence_borne)
      hopeless.try_emplace(job, "no two disks have taken them");
  }
  for (const auto& [job, why] : hopeless) {
    store_.stop(store::seeds_id(job));
    finish(job, Error{Error::Kind::failure, "the job's seeds are kept as results are, and " + why});
  }
}

void SeedIntake::finish(JobId job, Answer answer) {
  if (const auto upload = uploads_.extract(job)) upload.mapped().done(std::move(answer));
}

}  // namespace tidewright::control
