#include "control/seed_intake.hpp"

#include "store/seeds.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t jobs_max = 16, more_pieces_max = 16;  // the latter beyond each job's one
constexpr std::chrono::seconds trouble_borne{10}, silence_borne{120};

}  // namespace

SeedIntake::Upload* SeedIntake::find(JobId job, std::uint32_t piece) {
  const auto of_job = uploads_.find(job);
  return of_job != uploads_.end() && of_job->second.contains(piece) ? &of_job->second.at(piece) : nullptr;
}

// A job that sends many pieces at once never takes the place of another's only one.
bool SeedIntake::has_room_for(JobId job) const {
  if (!uploads_.contains(job)) return uploads_.size() < jobs_max;
  std::size_t more = 0;
  for (const auto& [id, pieces] : uploads_) more += pieces.size() - 1;
  return more < more_pieces_max;
}

void SeedIntake::offer(JobId job, std::uint32_t piece, Done done) {
  if (Upload* const known = find(job, piece)) {
    known->done = std::move(done);
    return;
  }
  done(has_room_for(job) ? Answer(Wanted{})
                         : Error{Error::Kind::unavailable, "other seeds are being stored"});
}

void SeedIntake::take(const ask::UploadSeeds& piece, Done done) {
  if (piece.rows.empty() || piece.rows.size() > 2 * seed_piece_bytes)
    return done(Error{Error::Kind::failure, "a piece of the job's seeds is empty, or too large"});
  if (find(piece.job, piece.piece) != nullptr || !has_room_for(piece.job))
    return offer(piece.job, piece.piece, std::move(done));
  uploads_[piece.job][piece.piece] = {clock_.now(), std::move(done),
                                      vault_ != nullptr ? piece.rows : Bytes()};
  store_.keep_seeds(piece.job, piece.piece, piece.rows,
                    std::bind_front(&SeedIntake::on_stored, this, piece.job, piece.piece));
}

// The store goes first, since it leaves etcd its room on a disk that they share.
void SeedIntake::on_stored(JobId job, std::uint32_t piece) {
  const Upload* const upload = find(job, piece);
  if (upload == nullptr || upload->rows.empty()) return finish(job, piece, Accepted{});
  vault_->keep(job, piece, upload->rows, [this, job, piece](const Result<>& kept) {
    if (kept) return finish(job, piece, Accepted{});
    finish(
        job, piece,
        Error{Error::Kind::failure, "the job's seeds cannot be kept beside etcd: " + kept.error().message});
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
    uploads_[job][piece] = {clock_.now(), go_on};
    store_.keep_seeds(job, piece, rows, std::bind_front(&SeedIntake::on_stored, this, job, piece));
  });
}

void SeedIntake::take_troubles(std::map<JobId, Error>& troubles) {
  std::map<JobId, std::string> hopeless;
  for (const auto& [job, pieces] : uploads_) {
    const auto trouble = troubles.extract(store::seeds_id(job));
    for (const auto& [piece, upload] : pieces) {
      if (trouble && clock_.now() - upload.since > trouble_borne) hopeless[job] = trouble.mapped().message;
      // The store never answers for seeds that were erased meanwhile.
      if (clock_.now() - upload.since > silence_borne)
        hopeless.try_emplace(job, "no two disks have taken them");
    }
  }
  for (const auto& [job, why] : hopeless) {
    store_.stop(store::seeds_id(job));
    const auto given_up = uploads_.extract(job);
    if (!given_up) continue;
    for (const auto& [piece, upload] : given_up.mapped())
      upload.done(Error{Error::Kind::failure, "the job's seeds are kept as results are, and " + why});
  }
}

void SeedIntake::finish(JobId job, std::uint32_t piece, Answer answer) {
  if (find(job, piece) == nullptr) return;
  const auto upload = uploads_.at(job).extract(piece);
  if (uploads_.at(job).empty()) uploads_.erase(job);
  upload.mapped().done(std::move(answer));
}

}  // namespace tidewright::control
