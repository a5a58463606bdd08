// The account of one shard's leg: which of its results are in, and which are still owed.
#pragma once

#include "ledger/records.hpp"
#include "store/chunk.hpp"

namespace tidewright::ledger {

// The error for a particle that gave two different results.
Error differing_results(const job::Job& job, Trajectory trajectory, Step step);

class Leg {
 public:
  // `starts` has each particle of the shard by the time that it enters: they are the last leg's `ends`.
  Leg(const job::Job& job, store::ChunkKey key, SharedBytes starts);
  Leg(Leg&&) = default;

  std::uint32_t number() const { return key_.leg; }
  bool spans(Step step) const { return step >= begin_ && step <= end_; }
  static std::size_t memory_bytes(const job::Job& job, std::uint32_t shard);

  // Particle `i` of the shard enters the leg. False if it has no step or record to make in it, and
  // so has already arrived. `particle` is at_start(i), but may still bear the marks of its last journey.
  bool enter(std::size_t i, ByteView particle);
  bool has_entered(std::size_t i) const { return accounts_[i].stage != Stage::before; }
  bool has_arrived(std::size_t i) const { return accounts_[i].stage == Stage::arrived; }
  // It has entered, and some result of it has not come.
  bool is_owed(std::size_t i) const;
  ByteView at_start(std::size_t i) const {
    return ByteView(*starts_).subspan(i * particle_bytes_, particle_bytes_);
  }
  ByteView at_end(std::size_t i) const {
    return ByteView(*ends_).subspan(i * particle_bytes_, particle_bytes_);
  }
  SharedBytes ends() const { return ends_; }

  // These only warm the processor's cache.
  void expect_entry(std::size_t i) const;
  void expect_arrival(std::size_t i) const;
  // The first copy of a result wins. A second one must have the same bytes.
  enum class Verdict { fresh, repeated, differs };
  // A bundle's records, of a step that the leg spans. Returns the first particle whose record differs.
  std::optional<BundleIndex> take_records(Step step, ByteView records);
  Verdict take_arrival(std::size_t i, ByteView particle);  // the marks of its journey are no part of it

  bool is_owed_anything() const { return arrived_ < entered_ || records_ < records_due_; }
  bool complete() const { return entered_ == accounts_.size() && !is_owed_anything(); }
  // Only when complete. Brings `tally` from the start of the leg to its end. Fails if the records
  // do not fit the arrivals, which only physics that differs between runs can cause.
  Result<SharedBytes> seal(store::Tally& tally);

 private:
  enum class Stage : std::uint8_t { before, away, arrived };
  struct Account {
    std::uint32_t records_due = 0;
    Step first_step = 0;
    Step odd_step = 0;  // of the record in the last place
    Stage stage = Stage::before;
    bool unrecorded = false;
  };

  // A particle's records have places: one for each multiple of record_every, counted from the last that is
  // not after the leg begins, and a last one for an ending between multiples. The first place also
  // takes the record where it entered, if that is between multiples.
  Step step_at(const Account& account, std::size_t place) const;
  std::uint32_t index_of(std::size_t i, std::size_t place) const { return place * accounts_.size() + i; }
  bool is_filled(std::size_t i, std::size_t place) const { return is_filled(index_of(i, place)); }
  bool is_filled(std::uint32_t index) const { return (filled_[index / 64] >> index % 64 & 1) != 0; }
  Verdict take_odd_record(std::size_t i, Step step, ByteView values);
  Verdict fill(std::size_t i, std::size_t place, ByteView values);
  Verdict compare(std::uint32_t index, ByteView values);
  std::size_t heap_bytes() const;
  void begin_heap();
  void sort_heaps();
  void arrive(std::size_t i, ByteView particle);

  const job::Job& job_;
  store::ChunkKey key_;
  std::size_t particle_bytes_, record_bytes_, places_;
  Step begin_, end_, every_, first_multiple_;
  std::vector<Account> accounts_;
  SharedBytes starts_;
  std::shared_ptr<Bytes> ends_ = std::make_shared<Bytes>();  // empty until one arrives
  // Putting each record in its place as it comes would miss the processor's caches every time. So records
  // are heaped up, and sorted only to seal the leg or to compare a second copy.
  std::vector<std::unique_ptr<std::byte[]>> heaps_;  // each record follows its index_of
  std::span<std::byte> heap_room_;                   // at the end of the last
  std::unique_ptr<std::byte[]> values_;  // by index_of; only those that are filled and sorted mean anything
  std::vector<std::uint64_t> filled_;    // a bit for each index_of
  std::size_t entered_ = 0, arrived_ = 0;
  std::uint64_t records_ = 0, records_due_ = 0;  // the latter for those that have arrived
};

}  // namespace tidewright::ledger
