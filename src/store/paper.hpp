// A job's deed, as a store sees it: two strings of bytes, and how far the job had come.
#pragma once

#include <tuple>

#include "base/bytes.hpp"
#include "base/ids.hpp"

namespace tidewright::store {

// The same for every founding of a cluster's registry, and for no other cluster.
using ClusterId = std::uint64_t;
// Tells an opened back-up from every other cluster with its id. The original's is 0.
using Opening = std::uint64_t;

// Of two records of one job, the one with the higher rank holds.
enum class Rank : std::uint8_t {
  none,
  open,
  finished,  // all was stored twice, and the registry was about to be told
  stopped,   // cancelled or failed
  done,
  deleted,
};

struct Stamp {
  Rank rank = Rank::none;
  std::uint64_t results = 0;  // part of their digest, once there is one
  // Raised by each restore that confirms the job. A note of a deletion has the value that the job had
  // then. If that is lower than the job's now, the note is older than the restore, and void.
  std::uint64_t affirmed = 0;
  std::uint32_t former_ids = 0;  // how many the record has

  bool operator==(const Stamp&) const = default;
  bool is_for(std::uint64_t those) const {
    return (rank == Rank::finished || rank == Rank::done) && results == those;
  }
  // Whether it is the same record after a further restore.
  bool revises(const Stamp& other) const {
    return rank == other.rank && results == other.results &&
           std::tie(affirmed, former_ids) > std::tie(other.affirmed, other.former_ids);
  }
  // Until the registry has it, a job may finish again, and with other results.
  bool replaces(const Stamp& other) const {
    return rank > other.rank || revises(other) ||
           (rank == Rank::finished && other.rank == rank && results != other.results);
  }
  void fields(auto& visit) {
    visit(1, rank);
    visit(2, results);
    visit(100, affirmed);
    visit(101, former_ids);
  }
  void serialize(auto& archive) { archive(rank, results, affirmed, former_ids); }
};

// Either part may be empty.
struct Deed {
  Bytes definition;
  Bytes record;
  Stamp stamp;                    // of the record
  std::uint32_t legs_stored = 0;  // twice and by every shard, while it was unfinished. Only a few deeds say

  std::size_t bytes() const { return definition.size() + record.size(); }
  void fields(auto& visit) {
    visit(1, definition);
    visit(2, record);
    visit(3, stamp);
    visit(100, legs_stored);
  }
  void serialize(auto& archive) { archive(definition, record, stamp, legs_stored); }
};

// How much of a deed is on a disk. One that is doubted may be read, but is not known to be durable.
struct Filed {
  bool defined = false;
  Stamp stamp;
  bool doubted = false;
  std::uint32_t legs_stored = 0;

  static Filed of(const Deed& deed) {
    return {!deed.definition.empty(), deed.stamp, false, deed.legs_stored};
  }
  bool operator==(const Filed&) const = default;
};

}  // namespace tidewright::store
