// One step of tw::Dispersion, for one instruction set (base/vectors.hpp). It works in metres above the
// ground, and converts back once. A lane that meets a fill value drops out, since the engine undoes its step.

#include "field/vectors/lanes.hpp"
#include "field/vectors/maths.hpp"
// They need those.
#include "physics/dispersion/eddy_loops.hpp"
#include "physics/dispersion/removal_loops.hpp"

class Step {
 public:
  Step(const Dispersion& settings, detail::Parcels& parcels, Weather& weather)
      : settings_(settings), parcels_(parcels), weather_(weather), lanes_(parcels.lanes) {}

  void take() {
    parcels_.dry = parcels_.wet = {};
    lanes_ = among(lanes_, [&](auto i) { return get(parcels_.dt, i) != 0; });
    if (settings_.is_turbulent() || settings_.deposits()) {
      read_air(OfAir::height, lanes_, parcels_.position, height_);
      // The wind may have carried it under the ground.
      set(lanes_, height_, [&](auto i) { return magnitude(get(height_, i)); });
    }
    if (settings_.settles()) find_speeds();
    if (settings_.rain.exists()) find_scavenging();
    if (settings_.is_turbulent()) find_layer();
    if (inside_ != 0) mix();
    if (settings_.deposits_dry()) sink();
    if (settings_.deposits()) deposit();
    move();
    diffuse();
  }

 private:
  using Values = Lanes<double>;
  struct AirValues {
    alignas(64) Values kelvins{}, density{};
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
  Gas gas(LaneMask lanes, const AirValues& air, std::ptrdiff_t i) const {
    return {safe(lanes, air.kelvins, i), safe(lanes, air.density, i)};
  }
  Doubles seconds(std::ptrdiff_t i) const { return magnitude(get(parcels_.dt, i)); }
  Doubles drop(std::ptrdiff_t i) const { return get(speed_, i) * get(parcels_.dt, i); }  // backward, a rise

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

  void find_speeds() {
    const Values& diameter = parcels_.diameter;
    if (const LaneMask wrong = lanes_ & ~among(lanes_, [&](auto i) {
                                 return (get(diameter, i) >= job::diameter_min) &
                                        (get(diameter, i) <= job::diameter_max);
                               }))
      weather_.refuse_diameter(diameter[std::countr_zero(wrong)]);
    const auto speed_in = [&](LaneMask lanes, const AirValues& air, auto i) {
      return settling_speed(gas(lanes, air, i), safe(lanes, diameter, i), settings_.density);
    };
    AirValues here, above;
    read_air(lanes_, parcels_.position, here);
    set(lanes_, speed_, [&](auto i) { return speed_in(lanes_, here, i); });
    drop_missing(lanes_, speed_);
    // Falling particles crowd together or spread out, as density times speed changes. Forward their places
    // show that, and backward their weights must.
    const LaneMask backward = among(lanes_, [&](auto i) { return get(parcels_.dt, i) < 0; });
    if (backward == 0) return;
    alignas(64) Values heights{};
    set(backward, heights, [&](auto i) { return fall(i).end; });
    read_air(backward, at_heights(backward, heights), above);
    set(backward, parcels_.mass, [&](auto i) {
      return get(parcels_.mass, i) * (get(above.density, i) * speed_in(backward, above, i)) /
             (get(here.density, i) * get(speed_, i));
    });
  }

  // Without turbulence.
  Fall<Doubles, double> fall(std::ptrdiff_t i) const {
    const auto log = [&](Doubles x) { return detail::log(x); };
    const auto exp = [&](Doubles x) { return detail::exp(x); };
    return {safe(lanes_, height_, i), clamped(drop(i), all_of(-5e5), all_of(5e5)), log, exp};
  }

  // A shower may fill only a part of a step, and the loss is not linear in the rain.
  void find_scavenging() {
    const detail::Input& dated = settings_.rain.variable.empty() ? settings_.convective_rain : settings_.rain;
    Weather::Piece piece{};
    set(lanes_, piece.seconds_left, [&](auto i) { return seconds(i); });
    for (LaneMask lanes = lanes_; lanes != 0;) {
      const LaneMask more = weather_.cut(dated, lanes, piece);
      add_scavenging(lanes, piece);
      lanes = more & lanes_;
    }
  }

  void add_scavenging(LaneMask lanes, const Weather::Piece& piece) {
    alignas(64) Values rain{}, other{}, kelvins{};
    const auto read_rain = [&](const detail::Input& input, Values& values) {
      weather_.input_at(input, lanes & lanes_, piece.middles, values);
      drop_missing(lanes, values);
    };
    read_rain(settings_.rain, rain);
    if (settings_.convective_rain.exists()) read_rain(settings_.convective_rain, other);
    set(lanes, rain, [&](auto i) { return get(rain, i) + get(other, i); });
    LaneMask wet = among(lanes, [&](auto i) { return get(rain, i) > rain_min; });
    read_input(settings_.rain_top, wet, other);
    wet = among(wet, [&](auto i) { return get(height_, i) < get(other, i); });
    LaneMask in_cloud = 0, snowy = 0;
    if (settings_.cloud_base.exists()) {
      read_input(settings_.cloud_base, wet, other);
      in_cloud = among(wet, [&](auto i) { return get(height_, i) >= get(other, i); });
    }
    if (settings_.snow_washout != settings_.washout || settings_.snow_rainout != settings_.rainout) {
      read_air(OfAir::temperature, wet, parcels_.position, kelvins);
      snowy = among(wet, [&](auto i) { return get(kelvins, i) < freezing; });
    }
    const auto scavenge = [&](LaneMask some, detail::Scavenging by) {
      set(some, wet_loss_, [&](auto i) {
        return get(wet_loss_, i) + by[0] * power(safe(some, rain, i), by[1]) * get(piece.seconds, i);
      });
    };
    scavenge(wet & ~in_cloud & ~snowy, settings_.washout), scavenge(in_cloud & ~snowy, settings_.rainout);
    scavenge(snowy & ~in_cloud, settings_.snow_washout), scavenge(snowy & in_cloud, settings_.snow_rainout);
  }

  // Inside are those that are in the layer, or fall into it.
  void find_layer() {
    read_input(settings_.depth, lanes_, depth_);
    set(lanes_, depth_,
        [&](auto i) { return get(depth_, i) > depth_min ? get(depth_, i) : all_of(depth_min); });
    inside_ = among(lanes_, [&](auto i) {
      return (get(height_, i) <= get(depth_, i)) | (get(height_, i) - drop(i) <= get(depth_, i));
    });
    for (Values& eddies : parcels_.eddies) set(~inside_, eddies, [&](auto) { return Doubles{}; });
    if (inside_ == 0) return;

    alignas(64) Values first{}, second{};
    weigh_layer();
    if (settings_.friction_velocity.exists()) {
      read_input(settings_.friction_velocity, inside_, friction_);
    } else {
      read_input(settings_.stress_x, inside_, first), read_input(settings_.stress_y, inside_, second);
      set(inside_, friction_, [&](auto i) {
        const Doubles x = get(first, i), y = get(second, i);
        return square_root(square_root(x * x + y * y) / get(ground_.density, i));
      });
    }
    set(inside_, friction_,
        [&](auto i) { return get(friction_, i) < friction_min ? all_of(friction_min) : get(friction_, i); });
    read_input(settings_.heat_flux, inside_, first);
    set(inside_, per_obukhov_, [&](auto i) {
      const Doubles u = get(friction_, i);
      const Doubles buoyancy = field::gravity * get(first, i) /
                               (get(ground_.density, i) * heat_capacity * get(ground_.kelvins, i));
      return -karman * buoyancy / (u * u * u);
    });
    drop_missing(inside_, per_obukhov_), drop_missing(inside_, thinning_);
    weather_.wind(inside_ & lanes_, shift_);
    drop_missing(inside_, shift_[0]);
    inside_ &= lanes_;
  }

  // The air at the ground, and how it thins on average up to the top. On pressures a guess at that top will
  // do, since z at a height is slow to find in a layer other than the particle's last.
  void weigh_layer() {
    AirValues top;
    alignas(64) Values rise = depth_;
    if (weather_.is_z_a_pressure()) {
      probe_ = parcels_.position;
      read_air(OfAir::surface_pressure, inside_, parcels_.position, probe_[2]);
      read_air(inside_, probe_, ground_);
      set(inside_, probe_[2], [&](auto i) {
        const Doubles scale = field::metres_per_kelvin * safe(inside_, ground_.kelvins, i);
        return get(probe_[2], i) * detail::exp(-safe(inside_, depth_, i) / scale);
      });
      read_air(inside_, probe_, top);
      set(inside_, rise, [&](auto i) {
        return get(depth_, i) * (0.5 + 0.5 * get(top.kelvins, i) / get(ground_.kelvins, i));
      });
    } else {
      read_air(inside_, at_heights(inside_, {}), ground_);
      read_air(inside_, at_heights(inside_, depth_), top);
    }
    set(inside_, thinning_, [&](auto i) {
      return detail::log(safe(inside_, top.density, i) / safe(inside_, ground_.density, i)) / get(rise, i);
    });
  }

  // The walkers are packed, since most of a batch may be above the layer.
  void mix() {
    Walkers all;
    each_of(inside_, [&](int i) {
      const int n = all.count++;
      const auto narrow = [&](Lanes<float>& to, const Values& from) { to[n] = static_cast<float>(from[i]); };
      narrow(all.height, height_), narrow(all.depth, depth_), narrow(all.friction, friction_);
      narrow(all.per_obukhov, per_obukhov_), narrow(all.thinning, thinning_);
      for (int axis = 0; axis < 3; ++axis) narrow(all.eddies[axis], parcels_.eddies[axis]);
      all.seconds[n] = static_cast<float>(std::abs(parcels_.dt[i]));
      all.fall[n] = static_cast<float>(std::copysign(speed_[i], parcels_.dt[i]));
      for (int half = 0; half < 4; half += 2) {
        const std::uint64_t word = parcels_.randoms[i].bits();
        all.seeds[half][n] = static_cast<std::uint32_t>(word);
        all.seeds[half + 1][n] = static_cast<std::uint32_t>(word >> 32);
      }
    });
    walk(all);
    alignas(64) Values along{}, across{};
    int n = 0;
    each_of(inside_, [&](int i) {
      for (int axis = 0; axis < 3; ++axis) parcels_.eddies[axis][i] = all.eddies[axis][n];
      height_[i] = all.height[n], seconds_low_[i] = all.seconds_low[n], sunk_[i] = all.sunk[n];
      along[i] = all.moved[0][n], across[i] = all.moved[1][n];
      ++n;
    });
    each_with(inside_, [&](auto i) {
      const Doubles u = get(shift_[0], i), v = get(shift_[1], i), speed = square_root(u * u + v * v);
      const Doubles cosine = speed > 0 ? u / speed : all_of(1), sine = speed > 0 ? v / speed : Doubles{};
      put(shift_[0], i, get(along, i) * cosine - get(across, i) * sine);
      put(shift_[1], i, get(along, i) * sine + get(across, i) * cosine);
    });
  }

  // For those outside a turbulent layer.
  void sink() {
    const LaneMask still = lanes_ & ~inside_;
    each_with(still, [&](auto i) {
      const auto [end, low_share] = fall(i);
      const auto keep = [&](Values& values, Doubles value) {
        put(values, i, if_in(still, i, value, get(values, i)));
      };
      keep(seconds_low_, seconds(i) * low_share), keep(sunk_, drop(i) * low_share), keep(height_, end);
    });
  }

  // What the ground takes up beside what settles on it.
  void find_dry_velocities(LaneMask low, Values& velocities) {
    if (settings_.dry_velocity.exists()) return read_input(settings_.dry_velocity, low, velocities);
    if (!settings_.roughness.exists()) return;
    low &= inside_;
    alignas(64) Values roughness{}, surface{};
    read_input(settings_.roughness, low, roughness);
    if (!settings_.settles()) read_input(settings_.surface_resistance, low, surface);
    set(low, velocities, [&](auto i) {
      const Gas air = gas(low, ground_, i);
      const Doubles friction = safe(low, friction_, i);
      const Doubles resistance =
          aerodynamic_resistance(friction, safe(low, per_obukhov_, i), safe(low, roughness, i));
      return settings_.settles()
                 ? particle_velocity(air, friction, resistance, safe(low, parcels_.diameter, i),
                                     safe(low, speed_, i))
                 : gas_velocity(air, friction, resistance + get(surface, i), settings_.gas_diffusivity);
    });
  }

  // What a particle loses is exactly what it deposits.
  void deposit() {
    alignas(64) Values dry_loss{};
    const LaneMask low = among(lanes_, [&](auto i) { return get(seconds_low_, i) > 0; });
    find_dry_velocities(low, dry_loss);
    each_with(lanes_, [&](auto i) {
      const Doubles settled = get(sunk_, i) > 0 ? get(sunk_, i) : Doubles{};
      const Doubles dry =
          (settled + if_in(low, i, get(dry_loss, i) * get(seconds_low_, i), Doubles{})) / surface_layer;
      const Doubles loss = if_in(lanes_, i, dry + get(wet_loss_, i), Doubles{});
      if (lanes_of(Longs(loss > 0)) == 0) return;
      const Doubles depletion = widened(narrowed(get(parcels_.depletion, i) + loss)),
                    mass = get(parcels_.mass, i);
      const Doubles share = detail::exp(-clamped(loss, Doubles{}, all_of(detail::depletion_max)));
      const Doubles left = depletion >= double{detail::depletion_max} ? Doubles{} : mass * share;
      const Doubles rate = (mass - left) / seconds(i), dry_rate = rate * (dry / loss);
      const auto keep = [&](Values& values, Doubles value) {
        put(values, i, loss > 0 ? value : get(values, i));
      };
      keep(parcels_.dry, dry_rate), keep(parcels_.wet, rate - dry_rate);
      keep(parcels_.mass, left), keep(parcels_.depletion, depletion);
    });
  }

  // Eddies carry a particle over the ground, and not along a level.
  void move() {
    Values &x = parcels_.position[0], &y = parcels_.position[1];
    const Doubles rate = all_of(weather_.degrees_per_metre());
    const auto of = [&](const Values& values, auto i) { return safe(inside_, values, i); };
    set(inside_, x, [&](auto i) {
      return detail::moved_x(of(x, i), of(y, i), of(shift_[0], i), of(shift_[1], i), rate);
    });
    set(inside_, y,
        [&](auto i) { return detail::moved_y(of(y, i), of(shift_[0], i), of(shift_[1], i), rate); });
    const LaneMask moved = settings_.settles() ? lanes_ : inside_;
    if (moved == 0) return;
    const Values& zs = at_heights(moved, height_)[2];
    set(moved, parcels_.position[2], [&](auto i) { return get(zs, i); });
  }

  // The layer's top mirrors those above it too, or air would only ever enter.
  void diffuse() {
    weather_.diffuse(lanes_ & ~inside_, settings_.diffusion);
    if (!settings_.is_turbulent()) return;
    const double diffusivity =
        settings_.diffusion.vertical + 0.01 * settings_.diffusion.horizontal;  // on a slope
    const LaneMask near = among(lanes_ & ~inside_, [&](auto i) {
      const Doubles gap = get(height_, i) - get(depth_, i);
      return gap * gap < 36 * 2 * diffusivity * seconds(i);
    });
    if (near == 0) return;
    const Values& tops = at_heights(near, depth_)[2];
    const double down = weather_.is_z_a_pressure() ? 1 : -1;
    set(near, parcels_.position[2], [&](auto i) {
      const Doubles z = get(parcels_.position[2], i), top = get(tops, i);
      return down * (z - top) > 0 ? 2 * top - z : z;
    });
  }

  const Dispersion& settings_;
  detail::Parcels& parcels_;
  Weather& weather_;
  LaneMask lanes_, inside_ = 0;
  alignas(64) Values height_{}, speed_{}, wet_loss_{}, seconds_low_{}, sunk_{};
  alignas(64) Values depth_{}, friction_{}, per_obukhov_{}, thinning_{};
  AirValues ground_;
  alignas(64) Vecs probe_, shift_{};  // the second has the wind, until it has the metres east and north
};

inline void take_step(const Dispersion& settings, detail::Parcels& parcels, Weather& weather) {
  Step(settings, parcels, weather).take();
}
