// What a flux map emits into the cells of a grid. Each of the map's cells is shared out by area.
#pragma once

#include "job/flux/map.hpp"

namespace tidewright::job::flux {

// Its functions throw a Mistake.
class OnGrid {
 public:
  // The map must cover the job's run. `keys` and `grid` must outlive this, which holds about `bytes_max`, or
  // else one record.
  OnGrid(const Section& keys, const std::filesystem::path& folder, const Job& job, const Grid& grid,
         std::size_t bytes_max);

  const Map& map() const { return map_; }
  bool covers_the_grid() const;

  // In kg, x fastest. Each record is read once if the spans go back in time.
  std::vector<double> emitted(Span time);

 private:
  // A part of one of the map's cells along an axis.
  struct Share {
    std::size_t from, to;  // the map's cell, and the grid's
    double part;
  };
  static std::vector<Share> shares_of(const Axis& axis, const std::vector<double>& edges, bool is_latitude);
  void read_back_from(std::size_t period);

  const Grid& grid_;
  const Map map_;
  const std::vector<Share> along_x_, along_y_;
  const std::size_t records_max_;
  std::map<std::size_t, std::vector<double>> records_;  // in kg for the flux's unit of time
};

}  // namespace tidewright::job::flux
