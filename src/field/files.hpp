// Which file holds each variable of each snapshot, and how to tell that it has not changed.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "base/wire.hpp"

namespace tidewright::field {

// A file as the job pinned it.
struct File {
  std::string path;  // absolute, and the same on every machine
  std::uint64_t bytes = 0;
  std::int64_t modified_ns = 0;

  static Result<File> pin(const std::string& path);
  // `unavailable` if it cannot be found just now, and `failure` if it has changed.
  Result<> check() const;
  void fields(auto& visit) {
    visit(1, path);
    visit(2, bytes);
    visit(3, modified_ns);
  }
};

// How a variable lies in a file, and the slabs in which it is best read.
struct Layout {
  std::array<std::int8_t, 4> dimension{-1, -1, -1, -1};  // which of its own are x, y, z and time; -1 if none
  std::array<std::int32_t, 3> slab{};                    // points along x, y and z
  std::uint32_t slab_snapshots = 1;                      // how many are compressed together
  double to_common_units = 1;                            // to those of the variable's first file

  bool operator==(const Layout&) const = default;
  void fields(auto& visit) {
    visit(1, dimension);
    visit(2, slab);
    visit(3, slab_snapshots);
    visit(4, to_common_units);
  }
};

// Successive snapshots of a variable that are neighbours in one file. It ends where the next begins.
struct Stretch {
  std::uint32_t first_snapshot = 0;
  std::uint32_t file = 0;  // among its member's
  std::uint32_t layout = 0;
  std::uint32_t first_record = 0;  // along the file's time dimension
  bool descending = false;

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
  }
};

struct Files {
  struct Member {
    std::vector<File> files;
    std::vector<std::vector<Stretch>> stretches;  // by variable, then by snapshot

    void fields(auto& visit) {
      visit(1, files);
      visit(2, stretches);
    }
  };
  std::vector<Member> members;
  std::vector<Layout> layouts;
  bool compressed = false;  // any of them. Only the plan asks, so it is not sent

  const Stretch& stretch(std::uint32_t member, std::uint32_t variable, std::uint32_t snapshot) const;
  std::uint32_t slab_snapshots_max() const;

  void fields(auto& visit) {
    visit(1, members);
    visit(2, layouts);
  }
};

}  // namespace tidewright::field
