// What a step of tw::Dispersion reads, for a batch or for a lone particle alike.
#pragma once

#include <tidewright/dispersion.hpp>

#include "job/surface_inputs.hpp"
#include "physics/calls/complaint.hpp"

namespace tidewright::physics {

// A lane that meets a fill value gets NaN. The values of those not asked for mean nothing.
class Weather {
 public:
  // `readings` keeps what is found out about the variables.
  Weather(const Field& field, const field::Description& description, Complaint& complaint,
          std::vector<job::Reading>& readings, detail::Parcels& parcels);

  // At the end of the step. For z_at_height, `values` first holds the heights. Where the field has no air, it
  // is the standard atmosphere.
  void air(detail::OfAir question, LaneMask lanes, const Vecs& at, Lanes<double>& values) const;
  void wind(LaneMask lanes, Vecs& winds) const;
  // Under each particle, in the middle of the step, and in the units of its job::InputKind.
  void input(const detail::Input& input, LaneMask lanes, Lanes<double>& values) {
    input_at(input, lanes, middles_, values);
  }
  void input_at(const detail::Input& input, LaneMask lanes, const Lanes<double>& times,
                Lanes<double>& values);

  // Of each step, cut at an input's snapshots. A lane's pieces add up to its step.
  struct alignas(64) Piece {
    Lanes<double> middles, seconds, seconds_left;
  };
  // Takes the next piece from `seconds_left`, and returns the lanes that have more.
  LaneMask cut(const detail::Input& input, LaneMask lanes, Piece& piece);
  void diffuse(LaneMask lanes, const Diffusion& diffusion) const;

  double degrees_per_metre() const { return detail::Engine::degrees_per_metre(field_); }
  double pascals_per_unit() const { return description_.vertical.pascals_per_unit; }
  bool is_z_a_pressure() const { return pascals_per_unit() != 0; }
  [[noreturn]] void refuse_diameter(double metres) const;

 private:
  job::Reading reading_of(const detail::Input& input);
  void scalar(std::string_view name, LaneMask lanes, const Lanes<double>& times, Lanes<double>& values) const;
  void read_periods(const job::Reading& reading, LaneMask lanes, const Lanes<double>& when,
                    Lanes<double>& values) const;

  const Field& field_;
  const field::Description& description_;
  Complaint& complaint_;
  std::vector<job::Reading>& readings_;
  detail::Parcels& parcels_;
  alignas(64) Lanes<double> middles_{};
};

}  // namespace tidewright::physics
