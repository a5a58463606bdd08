// How results travel home: in bundles, each of one member, one leg and one kind. An item is a particle's id
// within its member, and then what the home does not know already.
#pragma once

#include "base/shared_view.hpp"
#include "job/job.hpp"

namespace tidewright::ledger {

using ParticleId = std::uint32_t;

enum class ResultKind : std::uint8_t {
  record,        // its values, made at the bundle's step, which is a multiple of record_every
  odd_record,    // a Step and the values: a release or an ending between multiples; any, once sorted
  ending,        // a Step and an Ending
  checkpoint,    // the position and the State at the end of the leg, from where the particle carries on
  returned,      // the same, but it goes no further unless its home releases it again
  present,       // a Step at which the roll call whose number is the bundle's step found it
  copy_present,  // the same, but it goes no further than the end of that leg
  ends,          // no items, but Ends of sums, for the recount whose serial is the bundle's step
  sums,          // no items, but one SumMessage
  several,       // no items, but bundles, each after its Enclosure. Of its head only `unpacked_bytes` counts
};

struct [[gnu::packed]] BundleHead {
  std::uint32_t member = 0, leg = 0;
  Step step = 0;
  ResultKind kind = ResultKind::record;
  std::uint16_t unpacked_bytes = 0;  // unless 0, the items are as a ResultPacker left them

  auto order() const {
    return std::tuple(ResultKind{kind}, std::uint32_t{member}, std::uint32_t{leg}, Step{step});
  }
};

struct [[gnu::packed]] Enclosure {
  BundleHead head;
  std::uint16_t bytes = 0;
};

struct Bundle {
  Bundle(BundleHead its, SharedView shared) : head(its), items(std::move(shared)) {}
  Bundle(BundleHead its, Bytes owned) : Bundle(its, SharedView(std::move(owned))) {}

  BundleHead head;
  SharedView items;
};

constexpr std::size_t cache_line_bytes = 64;

// Most bundles end before the processor would have begun to read ahead by itself.
// Unless a function that only prefetches is inlined first, g++ takes it to do nothing, and drops the call.
[[gnu::always_inline]] inline void prefetch_items(ByteView items) {
  for (std::size_t at = 0; at < std::min(items.size(), KiB); at += cache_line_bytes)
    __builtin_prefetch(&items[at]);
}

inline std::size_t checkpoint_bytes(const job::Job& job) {
  return sizeof(field::Vec) + job.physics.state_bytes;
}

// With the id. 0 if there is no such kind.
inline std::size_t item_bytes(const job::Job& job, ResultKind kind) {
  switch (kind) {
    case ResultKind::record: return sizeof(ParticleId) + job.record_bytes();
    case ResultKind::odd_record: return sizeof(ParticleId) + sizeof(Step) + job.record_bytes();
    case ResultKind::ending: return sizeof(ParticleId) + sizeof(Step) + sizeof(job::Ending);
    case ResultKind::present:
    case ResultKind::copy_present: return sizeof(ParticleId) + sizeof(Step);
    case ResultKind::ends:
    case ResultKind::sums:
    case ResultKind::several: return 0;
    case ResultKind::checkpoint:
    case ResultKind::returned: return sizeof(ParticleId) + checkpoint_bytes(job);
  }
  return 0;
}

// Every particle returns after every eighth leg. A home releases only the first copy that does, so the spare
// copies that failures leave behind die out, and nobody has to find them.
inline bool all_return_after(std::uint32_t leg) { return leg % 8 == 7; }

}  // namespace tidewright::ledger
