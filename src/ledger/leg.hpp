// The account of one shard's leg: which of its results are in, and which are still owed.
#pragma once

#include "store/chunk.hpp"

namespace tidewright::ledger {

// The error for a particle that gave two different results.
Error differing_results(const job::Job& job, Trajectory trajectory, Step step);

class Leg {
 public:
  Leg(const job::Job& job, store::ChunkKey key);

  std::uint32_t number() const { return key_.leg; }
  static std::size_t memory_bytes(const job::Job& job, std::uint32_t shard);

  // Particle `i` of the shard enters the leg. False if it has no step or record to make in it, and
  // so has already arrived.
  bool enter(std::size_t i, ByteView particle);
  bool has_entered(std::size_t i) const { return accounts_[i].stage != Stage::before; }
  bool has_arrived(std::size_t i) const { return accounts_[i].stage == Stage::arrived; }
  // It has entered, and some result of it has not come.
  bool is_owed(std::size_t i) const;
  ByteView at_start(std::size_t i) const {
    return ByteView(starts_).subspan(i * particle_bytes_, particle_bytes_);
  }
  ByteView at_end(std::size_t i) const {
    return ByteView(ends_).subspan(i * particle_bytes_, particle_bytes_);
  }

  void expect_record(std::size_t i, Step step) const;  // only warms the processor's cache
  // The first copy of a result wins. A second one must have the same bytes.
  enum class Verdict { fresh, repeated, differs };
  Verdict take_record(std::size_t i, Step step, ByteView values);
  Verdict take_arrival(std::size_t i, ByteView particle);

  bool complete() const { return settled_ == accounts_.size(); }
  std::size_t away() const { return entered_ - settled_; }
  // Only when complete. Brings `tally` from the start of the leg to its end. Fails if the records
  // do not fit the arrivals, which only physics that differs between runs can cause.
  Result<SharedBytes> seal(store::Tally& tally) const;

 private:
  enum class Stage : std::uint8_t { before, away, arrived };
  struct Account {
    std::uint32_t records = 0, records_due = 0;
    Step first_step = 0;
    Step odd_step = 0;  // of the record in the last place
    Stage stage = Stage::before;
    bool unrecorded = false, settled = false;
  };

  // A particle's records have places: one for where it entered, one for each multiple of
  // record_every, and a last one for an ending between multiples.
  std::size_t place_of(const Account& account, Step step) const;
  // Records of one time come in together, so they lie together.
  std::size_t index_of(std::size_t i, std::size_t place) const { return place * accounts_.size() + i; }
  void settle(Account& account);

  const job::Job& job_;
  store::ChunkKey key_;
  std::size_t particle_bytes_, record_bytes_, places_;
  Step begin_, end_, every_;
  std::vector<Account> accounts_;
  Bytes starts_, ends_, values_;
  std::vector<bool> filled_;
  std::size_t entered_ = 0, settled_ = 0;
};

}  // namespace tidewright::ledger
