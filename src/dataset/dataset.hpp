// The winds that lie in a set of pinned objects, in any format. It belongs to no job: all jobs whose fields
// have the same identity can share one. Safe on any thread, and reads on different threads do not wait for
// each other. Geometry is in field::Slabs, which needs no I/O.
#pragma once

#include <memory>
#include <span>

#include "dataset/pages.hpp"
#include "field/slab.hpp"
#include "platform/objects.hpp"

namespace tidewright::dataset {

using Identity = std::array<std::uint64_t, 2>;

// A hash of the paths as given, their sizes, stamps and editions, the variables and the cut into slabs. Where
// two fields have the same one, each SlabKey means the same values in both.
Identity identity_of(const field::Description& field);

// The same for one slab. It is equal also in fields that share only some of their files or variables, if the
// `session`, which the caller may number as it likes, is the same.
Identity identity_of(const field::Description& field, field::SlabKey slab, std::uint64_t session = 0);

class Coast;
class Gaps;
class OpenContainers;
struct DecodedSlab;

using JudgedSlabs = std::vector<Result<field::SharedSlab>>;

class Dataset {
 public:
  // Reads nothing. A file's index is made at its first use, and the latest 32 MiB of those are kept.
  // A piece that would take over `scratch_bytes_max` is decoded a part at a time, which is slower.
  explicit Dataset(std::shared_ptr<const field::Description> field, std::size_t scratch_bytes_max = 32 * MiB);
  ~Dataset();

  const field::Description& field() const { return *field_; }

  // Blocks, and returns the slabs in the order asked. Any slabs will do. A stored piece that several of them
  // need is read and decoded once, so ask for as many of field::Slabs::together() as there is room for.
  // Beyond the slabs themselves, it takes about scratch_bytes() of memory, however large a piece is. Values
  // of 8 bytes also take twice the slabs' size for a moment.
  //
  // `unavailable` if an object cannot be read just now, and `failure` if it has changed or is damaged,
  // or its values are refused.
  Result<std::vector<field::SharedSlab>> read(platform::Objects& objects,
                                              std::span<const field::SlabKey> slabs, Pages& pages) const;
  // The same, for a caller that reads some slabs only because they come cheaply: values that are refused are
  // an error of their own slab alone.
  Result<JudgedSlabs> read_each(platform::Objects& objects, std::span<const field::SlabKey> slabs,
                                Pages& pages) const;
  std::size_t scratch_bytes(field::SlabKey slab) const;

 private:
  Result<std::vector<DecodedSlab>> decode(platform::Objects& objects, std::span<const field::SlabKey> slabs,
                                          Pages& pages) const;

  std::shared_ptr<const field::Description> field_;
  const std::size_t scratch_bytes_max_;
  std::unique_ptr<OpenContainers> open_;
  std::unique_ptr<Gaps> gaps_;
  std::unique_ptr<Coast> coast_;
};

}  // namespace tidewright::dataset
