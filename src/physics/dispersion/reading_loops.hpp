// How a step of tw::Dispersion reads the weather at its particles, for one instruction set
// (base/vectors.hpp). A lane that meets a fill value drops out of `lanes_`, since the engine undoes its step.

class Reader {
 protected:
  Reader(const Dispersion& settings, detail::Parcels& parcels, Weather& weather, LaneMask lanes)
      : settings_(settings), parcels_(parcels), weather_(weather), lanes_(lanes) {}

  using Values = Lanes<double>;
  struct AirValues {
    alignas(64) Values kelvins{}, density{};
  };
  // The boundary layer at a particle.
  struct Column {
    alignas(64) Values depth{}, friction{}, per_obukhov{}, thinning{};
    AirValues ground;
    alignas(64) Vecs wind{};
  };

  template <class Test>
  LaneMask among(LaneMask lanes, Test holds) const {
    return lanes & lanes_ & lanes_where(std::bit_width(lanes), holds);
  }
  // The other lanes keep their values.
  template <class Work>
  void set(LaneMask lanes, Values& values, Work work) const {
    lanes &= lanes_;
    each_with(lanes, [&](auto i) { put(values, i, if_in(lanes, i, work(i), get(values, i))); });
  }
  // The maths is slow on what an idle lane may hold.
  Doubles safe(LaneMask lanes, const Values& values, std::ptrdiff_t i) const {
    return if_in(lanes & lanes_, i, get(values, i), all_of(1));
  }
  Doubles dt(std::ptrdiff_t i) const { return get(weather_.pieces(), i); }
  Doubles seconds(std::ptrdiff_t i) const { return magnitude(dt(i)); }

  void drop_missing(LaneMask lanes, const Values& values) {
    lanes_ &= ~lanes | among(lanes, [&](auto i) { return is_finite(get(values, i)); });
  }
  void read_air(OfAir question, LaneMask lanes, const Vecs& at, Values& values) {
    weather_.air(question, lanes & lanes_, at, values);
    drop_missing(lanes, values);
  }
  void read_air(LaneMask lanes, const Vecs& at, AirValues& air) {
    read_air(OfAir::temperature, lanes, at, air.kelvins);
    if (!weather_.is_z_a_pressure()) return read_air(OfAir::density, lanes, at, air.density);
    const double per_unit = weather_.pascals_per_unit() / field::dry_air_constant;
    set(lanes, air.density, [&](auto i) { return per_unit * get(at[2], i) / get(air.kelvins, i); });
  }
  void read_input(const detail::Input& input, LaneMask lanes, Values& values) {
    weather_.input(input, lanes & lanes_, values);
    drop_missing(lanes, values);
  }
  // The place at these heights over each particle. It lasts until the next call.
  const Vecs& at_heights(LaneMask lanes, const Values& heights) {
    probe_ = {parcels_.position[0], parcels_.position[1], heights};
    read_air(OfAir::z_at_height, lanes, parcels_.position, probe_[2]);
    return probe_;
  }

  void read_turbulent_depth(LaneMask lanes, Values& depth) {
    read_input(settings_.depth, lanes, depth);
    set(lanes, depth, [&](auto i) { return get(depth, i) > depth_min ? get(depth, i) : all_of(depth_min); });
  }

  // All but the depth, which the column must have.
  void read_turbulence(LaneMask lanes, Column& column) {
    alignas(64) Values first{}, second{};
    Values& friction = column.friction;
    const AirValues& ground = column.ground;
    weigh(lanes, column);
    if (settings_.friction_velocity.exists()) {
      read_input(settings_.friction_velocity, lanes, friction);
    } else {
      read_input(settings_.stress_x, lanes, first), read_input(settings_.stress_y, lanes, second);
      set(lanes, friction, [&](auto i) {
        const Doubles x = get(first, i), y = get(second, i);
        return square_root(square_root(x * x + y * y) / get(ground.density, i));
      });
    }
    set(lanes, friction,
        [&](auto i) { return get(friction, i) < friction_min ? all_of(friction_min) : get(friction, i); });
    read_input(settings_.heat_flux, lanes, first);
    set(lanes, column.per_obukhov, [&](auto i) {
      const Doubles u = get(friction, i);
      const Doubles buoyancy =
          field::gravity * get(first, i) / (get(ground.density, i) * heat_capacity * get(ground.kelvins, i));
      return -karman * buoyancy / (u * u * u);
    });
    drop_missing(lanes, column.per_obukhov), drop_missing(lanes, column.thinning);
    weather_.wind(lanes & lanes_, column.wind);
    drop_missing(lanes, column.wind[0]);
  }

  // The air at the ground, and how it thins on average up to the top. On pressures a guess at that top will
  // do, since z at a height is slow to find in a layer other than the particle's last.
  void weigh(LaneMask lanes, Column& column) {
    AirValues top;
    alignas(64) Values rise = column.depth;
    if (weather_.is_z_a_pressure()) {
      probe_ = parcels_.position;
      read_air(OfAir::surface_pressure, lanes, parcels_.position, probe_[2]);
      read_air(lanes, probe_, column.ground);
      set(lanes, probe_[2], [&](auto i) {
        const Doubles scale = field::metres_per_kelvin * safe(lanes, column.ground.kelvins, i);
        return get(probe_[2], i) * detail::exp(-safe(lanes, column.depth, i) / scale);
      });
      read_air(lanes, probe_, top);
      set(lanes, rise, [&](auto i) {
        return get(column.depth, i) * (0.5 + 0.5 * get(top.kelvins, i) / get(column.ground.kelvins, i));
      });
    } else {
      read_air(lanes, at_heights(lanes, {}), column.ground);
      read_air(lanes, at_heights(lanes, column.depth), top);
    }
    set(lanes, column.thinning, [&](auto i) {
      return detail::log(safe(lanes, top.density, i) / safe(lanes, column.ground.density, i)) / get(rise, i);
    });
  }

  const Dispersion& settings_;
  detail::Parcels& parcels_;
  Weather& weather_;
  LaneMask lanes_;

 private:
  alignas(64) Vecs probe_;
};
