// Air's answers for a batch, with its bits, as far as the brick in focus serves.
//
// A particle stays in a cell for many steps. So each lane keeps the corners of its layer and of the ground's,
// and a height is a few vector passes over those. Only a lane that has changed cell reads the brick.
#pragma once

#include "field/air_column.hpp"

namespace tidewright::field {

// The lanes whose values are larger in size than this, or NaN.
LaneMask beyond(const Lanes<double>& values, double most);

// For one thread. A lane left undone is not finite, and the results of those not asked for mean nothing.
// `values` is none of the arguments.
class AirLanes {
 public:
  AirLanes(const Description& field, Sampler& sampler);

  void temperatures(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values);
  void densities(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values);
  void grounds(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values);
  void heights(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values);
  void z_at_heights(LaneMask lanes, const Vecs& at, const Lanes<double>& times, const Lanes<double>& heights,
                    Lanes<double>& values);

 private:
  static constexpr std::uint64_t nowhere = ~std::uint64_t{0};

  using Pairs = std::array<float, 2 * std::size_t{lanes_max}>;  // for each lane, along x

  // A layer for each lane.
  struct alignas(64) Layers {
    Lanes<std::uint64_t> columns{};
    std::array<Lanes<double>, 2> ap{}, b{};  // of its top and its base; infinite, if it has none
    std::array<Pairs, 16> corners{};         // as AirColumn::load() gives them
    std::array<Lanes<float>, 4> blended{};   // at the lane's place
    std::array<Lanes<double>, 2> ascents{};  // likewise, of its top and its base
    Lanes<std::int32_t> numbers{};

    [[gnu::always_inline]] double z_of(int end, std::size_t lane, double ground) const {
      return ap[end][lane] + b[end][lane] * ground;
    }
    [[gnu::always_inline]] Layer at(std::size_t lane) const {
      return Layer::of(ascents[0][lane], ascents[1][lane],
                       {blended[0][lane], blended[1][lane], blended[2][lane], blended[3][lane]});
    }
  };

  void find_grounds(LaneMask lanes, const Vecs& at, const Lanes<double>& times);
  void locate(LaneMask lanes, const Vecs& at, const Lanes<double>& times);
  void locate_all();
  void locate_along(int axis, const Lanes<double>& coordinates);
  std::optional<AirColumn> column_of(int lane);
  void load(Layers& layers, int lane, const AirColumn& column, std::int32_t number);
  void blend(Layers& layers) const;
  void find_altitudes(Layers& layers, const Lanes<double>& zs, Lanes<double>& altitudes);
  void find_zs(const Lanes<double>& altitudes, const Lanes<double>& heights, Lanes<double>& zs);
  void forget_undone(Lanes<double>& values) const;

  const Vertical& vertical_;
  const double temperature_lag_;
  Sampler& sampler_;
  const std::ptrdiff_t levels_to_means_;
  std::uint64_t focus_ = 0;

  struct alignas(64) {
    Lanes<double> x{}, y{}, times{}, grounds{};
    Lanes<double> altitudes{};  // of the grounds
    std::size_t count = 0;
    std::optional<LaneMask> located;  // once columns and altitudes are known: the lanes that have them
  } last_;                            // of the grounds that were found last

  // Of the call in hand.
  std::size_t count_ = 0;  // whole registers
  LaneMask live_ = 0;      // asked for, and not yet left undone

  // Of the last places, once they are located.
  alignas(64) Lanes<double> grounds_{}, lowest_{};  // the z of the lowest level
  alignas(
      64) Lanes<std::uint64_t> columns_{};  // the cell along y in the upper half, and along x in the lower
  alignas(64) std::array<Lanes<float>, 2> parts_{};
  alignas(64) Lanes<float> later_weights_{};
  alignas(64) Pairs paired_y_parts_{}, paired_weights_{};

  std::array<RecentCells, 2> recent_;
  Layers at_ground_, at_z_, at_height_;
};

}  // namespace tidewright::field
