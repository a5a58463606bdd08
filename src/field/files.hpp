// Which file holds each variable of each snapshot, and how to tell that it has not changed.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/wire.hpp"
#include "platform/objects.hpp"

namespace tidewright::field {

enum class Format : std::uint8_t { netcdf, zarr, grib };

// A file or a Zarr store, as the job pinned it.
struct File {
  platform::Object object;            // a store's stamp is a hash of its pins
  std::map<std::string, Bytes> pins;  // by variable: how a store tells that its chunks have not changed
  // GRIB files that are read as one, since each has only some levels. `object` then has the first's path, and
  // a hash of all for its stamp.
  std::vector<platform::Object> joined;

  void fields(auto& visit) {
    visit(1, object.path);
    visit(2, object.bytes);
    visit(3, object.stamp);
    visit(4, pins);
    visit(5, joined);
    visit(100, object.edition);
    visit(101, object.sample);
    visit(102, object.is_sample_whole);
    object.checksums.visit_as(103, visit);
    visit(104, object.sighting);
  }
};

// How a variable lies in a file, and the slabs in which it is best read.
struct Layout {
  // Which of its own dimensions are x, y, z, time and the member; -1 if none.
  std::array<std::int8_t, 5> dimension{-1, -1, -1, -1, -1};
  std::array<std::int32_t, 3> slab{};  // points along x, y and z
  // Plain files may be cut anywhere, so their slabs follow the bricks: see Division. `slab` is the period.
  std::optional<std::array<std::int32_t, 3>> seams;
  // How many slabs along x, y and z, snapshots and members are decoded together.
  std::array<std::int32_t, 3> piece_slabs{1, 1, 1};
  std::uint32_t slab_snapshots = 1, slab_members = 1;
  std::uint64_t scratch_bytes = 0;  // to decode them all at once
  double to_common_units = 1;       // to the units and the direction of the variable's first file
  // The place in the file of each of the field's levels, in the order of the first wind's files. Empty if
  // they are its first ones.
  std::vector<std::int32_t> levels;

  bool operator==(const Layout&) const = default;
  void fields(auto& visit) {
    visit(1, dimension);
    visit(2, slab);
    visit(3, slab_snapshots);
    visit(4, to_common_units);
    visit(5, piece_slabs);
    visit(6, slab_members);
    visit(7, scratch_bytes);
    visit(8, levels);
    visit(9, seams);
  }
};

// Successive snapshots of a variable that are neighbours in one file. It ends where the next begins.
struct Stretch {
  std::uint32_t first_snapshot = 0;
  std::uint32_t file = 0;
  std::uint32_t layout = 0;
  std::uint32_t first_record = 0;  // along the file's time dimension
  bool descending = false;
  std::uint32_t member_in_file = 0;  // along the file's dimension of members

  std::uint32_t record_of(std::uint32_t snapshot) const {
    return descending ? first_record - (snapshot - first_snapshot)
                      : first_record + (snapshot - first_snapshot);
  }
  void fields(auto& visit) {
    visit(1, first_snapshot);
    visit(2, file);
    visit(3, layout);
    visit(4, first_record);
    visit(5, descending);
    visit(6, member_in_file);
  }
};

struct Files {
  using Member = std::vector<std::vector<Stretch>>;  // by variable, then by snapshot

  Format format = Format::netcdf;
  std::vector<File> files;
  std::vector<Member> members;
  std::vector<Layout> layouts;

  const Stretch& stretch(std::uint32_t member, std::uint32_t variable, std::uint32_t snapshot) const;
  std::uint32_t slab_snapshots_max() const;

  void fields(auto& visit) {
    visit(1, members);
    visit(2, layouts);
    visit(3, format);
    visit(4, files);
  }
};

}  // namespace tidewright::field
