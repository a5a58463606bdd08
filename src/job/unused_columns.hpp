// A table's other columns are ignored, but not one that would change when or where a seed or a sample is.
#pragma once

#include <functional>

#include "job/headings.hpp"
#include "job/seed_columns.hpp"

namespace tidewright::job {

// It throws Table::Malformed.
class UnusedColumns {
 public:
  UnusedColumns(const Section& particles, const Table& table, const SeedColumns& columns, const Job& job);
  // For a table of samples, whose headings have been judged.
  UnusedColumns(const Table& table, const SeedColumns& columns, const Job& job);

  void check_row();
  void check_packed_row(std::span<const double> row);
  void note_place(const field::Vec& at) {
    for (int a = 0; a < 2; ++a) is_signed_[a] |= at[a] < 0 || at[a] > 180;
  }
  // After the last row. It asks whether all of the seeds' times are multiples of so many seconds.
  void finish(const std::function<bool(double)>& are_multiples_of) const;

 private:
  struct Sighting {
    std::string text;  // empty if there was none
    std::uint32_t line = 0;
  };
  struct Watched {
    std::size_t column;
    Heading heading;
    int left;  // how many more of its values to look at
    std::string last;
    double last_number = 0;
    Sighting clock;
    double unit_seconds =
        0;  // if its heading is a bare unit, as `h` is, and its numbers so far lie in the run
    bool has_zero = false, has_later = false, has_odd_hours = false;
    std::array<Sighting, 2> west_or_south;
    std::array<bool, 2> has_east_or_north{};
    std::array<bool, 2> could_be_signed{};  // the wind reaches some seed's place in the west or south
    std::array<bool, 2> has_only_hemispheres = {true, true};
  };

  void check(Watched& watched, std::string_view text);
  void check_without_times(const Watched& watched, std::string_view text) const;
  void note_offset(Watched& watched, std::string_view text) const;
  void check_beside_times(Watched& watched, std::string_view text) const;
  void note_hemisphere(Watched& watched, std::string_view text) const;
  bool gives_hemispheres(const Watched& watched, int axis) const;
  bool job_gives_the_times() const { return is_of_seeds_ && job_.seeding.release; }
  // For the end of a refusal. Empty, unless a physics is offered the column.
  std::string way_to_keep(const Watched& watched) const;

  const Table& table_;
  const SeedColumns& columns_;
  const Job& job_;
  const bool job_names_the_time_;
  const bool is_of_seeds_ = true;
  std::vector<Watched> watched_;
  std::array<bool, 2> is_signed_{};  // some longitude, or some latitude, tells its own hemisphere
};

}  // namespace tidewright::job
