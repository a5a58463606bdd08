// The field as a physics sees it: arguments are checked, and fill values end particles.
#pragma once

#include <tidewright/physics.hpp>

#include "field/air.hpp"
#include "field/air_lanes.hpp"
#include "job/surface_inputs.hpp"
#include "physics/calls/complaint.hpp"
#include "physics/view/lookahead.hpp"
#include "physics/view/turns.hpp"

namespace tidewright::physics {

// A read that meets a fill value gives NaN, and notes it in `progress`.
class FieldView final : public Field {
 public:
  FieldView(const field::Description& field, field::Sampler& sampler, Complaint& complaint,
            Progress& progress)
      : Field(field.radius),
        field_(field),
        sampler_(sampler),
        complaint_(complaint),
        progress_(progress),
        lookahead_(sampler, cue()),
        scalars_(field, sampler),
        air_(field, sampler),
        air_lanes_(field::AirLanes::of(field, sampler)) {}

  // What the coming calls are for.
  void for_batch_steps(const detail::Bunch& bunch);
  void for_single_steps(const detail::Bunch& bunch, double dt);
  void for_steps_in(Turns* turns);  // until this is called with null
  void for_seeds();
  // Of the last single steps: those that were not guessed.
  int lone_reads() const { return static_cast<int>(std::min<std::uint64_t>(lone_reads_, 1 << 20)); }
  LaneMask try_answers(const Turns::Topic& topic, LaneMask lanes, const Turns::Questions& asked,
                       Vecs& values) const;
  // After single steps: whether Entry::step_ahead would have served them as well.
  bool has_foreseen_only_rk4() const { return lookahead_.has_only_rk4() && scalars_.is_empty(); }
  void for_records(const detail::Bunch& bunch, LaneMask lanes);
  // By the engine's own code, which may also read for all.
  void for_records_of_a_batch(const detail::Bunch& bunch, LaneMask lanes);
  field::AirLanes& air_lanes() { return *air_lanes_; }
  // For finding a record's columns: a raw value out of range is 0, and left for the job to fail on.
  void forgive_indices() { forgives_indices_ = true; }

  void wind(LaneMask lanes, const Vecs& positions, const Lanes<double>& times, Vecs& winds) const override;
  void advect(LaneMask lanes, detail::Question scheme, Vecs& positions, const Lanes<double>& times,
              double dt) const override;
  void scalar(LaneMask lanes, std::string_view name, const Vecs& positions, const Lanes<double>& times,
              Lanes<double>& values) const override;
  void air(detail::OfAir question, LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
           Lanes<double>& values) const override;
  LaneMask try_diffuse(LaneMask lanes, Vecs& positions, const Lanes<double>& times, const Lanes<double>& dt,
                       const Lanes<double>& horizontal, const Lanes<double>& vertical,
                       Random* randoms) const override;
  LaneMask drawing_below(LaneMask lanes, double chance, Random* randoms) const override;
  LaneMask surely_above(LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
                        const Lanes<double>& heights) const override;
  void disperse(const Dispersion& settings, detail::Parcels& parcels) const override;
  LaneMask missing() const override { return progress_.missing; }
  double scalar(std::string_view name, const Vec& position, double time) const override;
  double at(std::string_view variable, std::int64_t i, std::int64_t j, std::int64_t k,
            std::int64_t snapshot) const override;
  std::array<int, 3> shape() const override;
  double coordinate(int axis, std::int64_t index) const override;
  int snapshots() const override { return static_cast<int>(field_.times.size()); }
  double snapshot_time(std::int64_t snapshot) const override;
  bool has_air() const override { return field_.vertical.has_air(); }
  double pascals_per_unit() const override { return field_.vertical.pascals_per_unit; }
  double air_temperature(const Vec& position, double time) const override;
  double air_density(const Vec& position, double time) const override;
  bool has_ground() const override { return field_.vertical.has_ground(); }
  double surface_pressure(const Vec& position, double time) const override;
  double height(const Vec& position, double time) const override;
  double z_at_height(const Vec& position, double time, double height) const override;
  Vec jumped(const Vec& position, double time, double east, double north) const override;
  double rebounded(const Vec& position, double time, double z) const override;
  double wandered(const Vec& position, double time, double metres, Random& random) const override;
  double top_level(const Vec& position, double time) const override;
  void check_metres(std::string_view variable) const override;
  void check_cape(std::string_view variable) const override;

 private:
  enum class Use { records, single_steps, batch_steps };

  detail::Cue& cue() const { return detail::Engine::cue_of(*this); }
  Vec work_out(detail::Question question, double x, double y, double z, double time,
               double dt) const override;
  double work_out_scalar(std::string_view name, const Vec& position, double time, bool was_guessed) const;
  Vec read(const Vec& position, double time, auto sample) const;
  void read_undone(LaneMask undone, const Vecs& positions, const Lanes<double>& times, auto sample,
                   auto keep) const;
  void check_air(detail::OfAir question) const;
  double sample_air(detail::OfAir question, const Vec& position, double time, double height) const;
  void try_air(detail::OfAir question, LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
               const Lanes<double>& heights, Lanes<double>& values) const;
  field::Walls read_walls(const Vec& position, double time) const;
  double read_air(detail::OfAir question, const Vec& position, double time, double height = 0) const;
  bool ask_in_turn(detail::OfAir question, const Vec& position, double time, double height = 0) const;
  template <detail::OfAir question>
  double guess_or_read_air(const Vec& position, double time) const;
  field::Walls walls_at(const Vec& position, double time) const;
  void check_axis(int axis) const;
  void note_fill_value() const;
  LaneMask in_batch(LaneMask lanes) const;
  std::size_t variable_named(std::string_view name) const;
  [[noreturn]] void complain_of_variable(std::string_view name) const;
  std::int32_t checked(std::string_view what, std::int64_t index, std::size_t count) const;
  std::int32_t ascending(int axis, std::int64_t index) const;

  const field::Description& field_;
  field::Sampler& sampler_;
  Complaint& complaint_;
  Progress& progress_;
  Use use_ = Use::records;
  bool forgives_indices_ = false;
  const detail::Bunch* bunch_ = nullptr;        // if the calls may read for a batch
  mutable int reads_of_nan_ = 0;                // in this call, for particles that had met a fill value
  mutable std::array<bool, 3> axes_checked_{};  // and found to be in metres
  mutable std::vector<std::string> variables_checked_;  // likewise
  mutable std::vector<std::string> capes_checked_;
  mutable std::vector<job::Reading> readings_;
  Turns* turns_ = nullptr;
  mutable std::uint64_t lone_reads_ = 0;
  mutable Lookahead lookahead_;
  mutable ScalarLookahead scalars_;
  const field::Air air_;
  const std::unique_ptr<field::AirLanes> air_lanes_;
  alignas(64) mutable Vecs results_{};
};

// How many hops FieldView::wandered() makes of a walk.
double hops_in(double metres);

}  // namespace tidewright::physics
