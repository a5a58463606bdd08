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
  // Under each particle, in the middle of its piece, and in the units of its job::InputKind.
  void input(const detail::Input& input, LaneMask lanes, Lanes<double>& values);
  // Some of the lanes that are well above these heights. Which ones must not change a result.
  LaneMask surely_above(LaneMask lanes, const Lanes<double>& heights) const;

  // A step is taken in pieces, in the order of its time. None holds a snapshot of any input, and those of the
  // `brief` lanes are short. Inputs are read in the planned piece, which may be planned anew until it begins.
  void plan_piece(const Dispersion& settings, LaneMask lanes, LaneMask brief);
  LaneMask begin_piece(LaneMask lanes);                    // returns those that have another
  const Lanes<double>& pieces() const { return pieces_; }  // seconds, with the step's sign
  void diffuse(LaneMask lanes, const Diffusion& diffusion) const;

  bool has_air() const { return field_.has_air(); }
  double degrees_per_metre() const { return detail::Engine::degrees_per_metre(field_); }
  double pascals_per_unit() const { return description_.vertical.pascals_per_unit; }
  bool is_z_a_pressure() const { return pascals_per_unit() != 0; }
  [[noreturn]] void refuse_diameter(double metres) const;

 private:
  job::Reading reading_of(const detail::Input& input);
  double seconds_to_snapshot(const Dispersion& settings, double time, bool is_forward);
  void scalar(std::string_view name, LaneMask lanes, const Lanes<double>& times, Lanes<double>& values) const;
  void read_periods(const job::Reading& reading, LaneMask lanes, const Lanes<double>& when,
                    Lanes<double>& values) const;

  const Field& field_;
  const field::Description& description_;
  Complaint& complaint_;
  std::vector<job::Reading>& readings_;
  detail::Parcels& parcels_;
  alignas(64) Lanes<double> middles_{}, pieces_{}, seconds_left_{};
};

}  // namespace tidewright::physics
