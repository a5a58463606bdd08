// One piece of a step of tw::Dispersion, for one instruction set (base/vectors.hpp). It works in metres above
// the ground, and converts back once.

#include "field/vectors/lanes.hpp"
#include "field/vectors/maths.hpp"
// They need those.
#include "physics/dispersion/eddy_loops.hpp"
#include "physics/dispersion/reading_loops.hpp"
#include "physics/dispersion/removal_loops.hpp"

class Step : Reader {
 public:
  Step(const Dispersion& settings, detail::Parcels& parcels, Weather& weather, LaneMask lanes)
      : Reader(settings, parcels, weather, lanes) {}

  // Returns the lanes that have another piece.
  LaneMask take() {
    if (settings_.is_turbulent() || settings_.deposits()) {
      read_air(OfAir::height, lanes_, parcels_.position, height_);
      // The wind may have carried it under the ground.
      set(lanes_, height_, [&](auto i) { return magnitude(get(height_, i)); });
    }
    const LaneMask brief = diffusing_to_the_ground();
    weather_.plan_piece(settings_, lanes_, brief);
    const LaneMask more = weather_.begin_piece(lanes_);
    if (settings_.settles()) find_speeds();
    if (settings_.rain.exists()) find_scavenging();
    if (settings_.depth.exists()) settings_.is_turbulent() ? mix() : find_simple_layer();
    if (settings_.deposits_dry()) sink();
    if (settings_.deposits()) deposit();
    if (const LaneMask moved = settings_.settles() ? lanes_ : inside_; moved != 0) place(moved);
    diffuse();
    return more & lanes_;
  }

 private:
  Gas gas(LaneMask lanes, const AirValues& air, std::ptrdiff_t i) const {
    return {safe(lanes, air.kelvins, i), safe(lanes, air.density, i)};
  }
  Doubles drop(std::ptrdiff_t i) const { return get(speed_, i) * dt(i); }  // backward, a rise

  // Gives these lanes the z of their heights.
  void place(LaneMask lanes) {
    const Values& zs = at_heights(lanes, height_)[2];
    set(lanes, parcels_.position[2], [&](auto i) { return get(zs, i); });
  }

  // The ground takes from the surface layer, or from a simple boundary layer that is deeper. Where diffusion
  // renews much of that air within a step, the two must take turns often.
  LaneMask diffusing_to_the_ground() {
    const double diffusivity = settings_.diffusion.vertical;
    if (settings_.is_turbulent() || !settings_.dry_velocity.exists() || diffusivity == 0) return 0;
    alignas(64) Values depth{};
    if (settings_.depth.exists()) {
      weather_.plan_piece(settings_, lanes_, 0);
      read_input(settings_.depth, lanes_, depth);
    }
    return among(lanes_, [&](auto i) {
      const Doubles jump = square_root(2 * diffusivity * magnitude(get(parcels_.dt, i)));
      const Doubles top = get(depth, i) > surface_layer ? get(depth, i) : all_of(surface_layer);
      return (top <= surface_layer + 2 * jump) & (get(height_, i) < top + 4 * jump);
    });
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
    const LaneMask backward = among(lanes_, [&](auto i) { return dt(i) < 0; });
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

  void find_scavenging() {
    alignas(64) Values rain{}, other{}, kelvins{};
    read_input(settings_.rain, lanes_, rain);
    if (settings_.convective_rain.exists()) read_input(settings_.convective_rain, lanes_, other);
    set(lanes_, rain, [&](auto i) { return get(rain, i) + get(other, i); });
    LaneMask wet = among(lanes_, [&](auto i) { return get(rain, i) > rain_min; });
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
      set(some, wet_loss_, [&](auto i) { return by[0] * power(safe(some, rain, i), by[1]) * seconds(i); });
    };
    scavenge(wet & ~in_cloud & ~snowy, settings_.washout), scavenge(in_cloud & ~snowy, settings_.rainout);
    scavenge(snowy & ~in_cloud, settings_.snow_washout), scavenge(snowy & in_cloud, settings_.snow_rainout);
  }

  // Reads the turbulent layer at these lanes, and returns those that are in it, or fall into it.
  LaneMask find_layer(LaneMask lanes, Column& column) {
    read_turbulent_depth(lanes, column.depth);
    const LaneMask inside = among(lanes, [&](auto i) {
      return (get(height_, i) <= get(column.depth, i)) | (get(height_, i) - drop(i) <= get(column.depth, i));
    });
    if (inside != 0) read_turbulence(inside, column);
    return inside & lanes_;
  }

  // A walk in a particle's own column proposes a horizontal move, at its height above the ground. The same
  // random numbers then walk the column at the move's end, and Crossing chooses between the two.
  void mix() {
    inside_ = find_layer(lanes_, column_);
    for (Values& eddies : parcels_.eddies) set(~inside_, eddies, [&](auto) { return Doubles{}; });
    if (inside_ == 0) return;
    Walkers here = walkers(), there = here;
    walk(here);

    alignas(64) std::array<Values, 2> shift{}, origin = {parcels_.position[0], parcels_.position[1]};
    each_walker(inside_, [&](int i, int n) {
      const auto [cosine, sine] = downwind(column_, i);
      shift[0][i] = here.moved[0][n] * cosine - here.moved[1][n] * sine;
      shift[1][i] = here.moved[0][n] * sine + here.moved[1][n] * cosine;
    });
    move(shift[0], shift[1]);
    Column next;
    const LaneMask arrived = find_layer(inside_, next);
    each_walker(arrived, [&](int i, int n) { put_layer(next, i, there, n); });
    const bool differs = !there.has_the_layers_of(here);
    if (differs) walk(there);

    each_walker(lanes_, [&](int i, int n) {
      const auto crossing = [&](const Column& column, const Walkers& all) {
        return Crossing({shift[0][i], shift[1][i]}, downwind(column, i),
                        {all.variance[0][n], all.variance[1][n]},
                        {all.covariance[0][n], all.covariance[1][n]});
      };
      const Walkers& ended = differs ? there : here;
      if (arrived >> i & 1) {
        const Crossing from = crossing(column_, here), to = crossing(next, ended);
        const double denser = next.ground.density[i] / column_.ground.density[i] *
                              field::maths::exp((next.thinning[i] - column_.thinning[i]) * height_[i]);
        if (parcels_.randoms[i].uniform() < denser * from.odds_in(to)) {
          for (int axis = 0; axis < 2; ++axis)
            parcels_.eddies[axis][i] = static_cast<float>(from.eddy_in(to, axis, here.eddies[axis][n]));
          column_.friction[i] = next.friction[i], column_.per_obukhov[i] = next.per_obukhov[i];
          column_.ground.kelvins[i] = next.ground.kelvins[i];
          column_.ground.density[i] = next.ground.density[i];
          return take_walk(ended, n, i);
        }
      }
      for (int axis = 0; axis < 2; ++axis)
        parcels_.position[axis][i] = origin[axis][i], parcels_.eddies[axis][i] = -here.eddies[axis][n];
      take_walk(here, n, i);
    });
  }

  // The walkers are packed, since most of a batch may be above the layer. `work` gets a lane and its walker.
  template <class Work>
  void each_walker(LaneMask lanes, Work work) const {
    int n = 0;
    each_of(inside_, [&](int i) {
      if (lanes >> i & 1) work(i, n);
      ++n;
    });
  }

  Walkers walkers() {
    Walkers all;
    all.count = std::popcount(inside_);
    each_walker(inside_, [&](int i, int n) {
      put_layer(column_, i, all, n);
      all.height[n] = static_cast<float>(height_[i]);
      for (int axis = 0; axis < 3; ++axis) all.eddies[axis][n] = static_cast<float>(parcels_.eddies[axis][i]);
      all.seconds[n] = static_cast<float>(std::abs(weather_.pieces()[i]));
      all.fall[n] = static_cast<float>(std::copysign(speed_[i], weather_.pieces()[i]));
      for (int half = 0; half < 4; half += 2) {
        const std::uint64_t word = parcels_.randoms[i].bits();
        all.seeds[half][n] = static_cast<std::uint32_t>(word);
        all.seeds[half + 1][n] = static_cast<std::uint32_t>(word >> 32);
      }
    });
    return all;
  }

  static void put_layer(const Column& column, int i, Walkers& all, int n) {
    const auto narrow = [&](Lanes<float>& to, const Values& from) { to[n] = static_cast<float>(from[i]); };
    narrow(all.depth, column.depth), narrow(all.friction, column.friction);
    narrow(all.per_obukhov, column.per_obukhov), narrow(all.thinning, column.thinning);
  }

  // Its vertical part.
  void take_walk(const Walkers& all, int n, int i) {
    height_[i] = all.height[n], parcels_.eddies[2][i] = all.eddies[2][n];
    seconds_low_[i] = all.seconds_low[n], sunk_[i] = all.sunk[n];
  }

  static Crossing::Pair downwind(const Column& column, int i) {
    const double u = column.wind[0][i], v = column.wind[1][i], speed = std::sqrt(u * u + v * v);
    return speed > 0 ? Crossing::Pair{u / speed, v / speed} : Crossing::Pair{1, 0};
  }

  // Eddies carry a particle over the ground, and not along a level.
  void move(const Values& east, const Values& north) {
    Values &x = parcels_.position[0], &y = parcels_.position[1];
    const Doubles rate = all_of(weather_.degrees_per_metre());
    const auto of = [&](const Values& values, auto i) { return safe(inside_, values, i); };
    set(inside_, x,
        [&](auto i) { return detail::moved_x(of(x, i), of(y, i), of(east, i), of(north, i), rate); });
    set(inside_, y, [&](auto i) { return detail::moved_y(of(y, i), of(east, i), of(north, i), rate); });
    place(inside_);
  }

  // Finds the lanes that a BoundaryLayer mixes, and the share of that layer's air that is in the surface
  // layer.
  void find_simple_layer() {
    const Values& depth = column_.depth;
    read_input(settings_.depth, lanes_, column_.depth);
    mixed_ = among(
        lanes_, [&](auto i) { return (get(height_, i) < get(depth, i)) & (get(depth, i) > surface_layer); });
    if (weather_.has_air()) weigh(mixed_, column_);
    set(mixed_, low_share_, [&](auto i) {
      const Doubles thinning = if_in(mixed_ & lanes_, i, get(column_.thinning, i), Doubles{});
      const Doubles top = safe(mixed_, depth, i);
      const Doubles share = (1 - detail::exp(thinning * surface_layer)) / (1 - detail::exp(thinning * top));
      return magnitude(thinning) > 1e-8 ? share : surface_layer / top;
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
      const Gas air = gas(low, column_.ground, i);
      const Doubles friction = safe(low, column_.friction, i);
      const Doubles resistance =
          aerodynamic_resistance(friction, safe(low, column_.per_obukhov, i), safe(low, roughness, i));
      return settings_.settles()
                 ? particle_velocity(air, friction, resistance, safe(low, parcels_.diameter, i),
                                     safe(low, speed_, i))
                 : gas_velocity(air, friction, resistance + get(surface, i), settings_.gas_diffusivity);
    });
  }

  // What a particle loses is exactly what it deposits.
  void deposit() {
    alignas(64) Values velocity{}, uptake{};
    const LaneMask low = among(lanes_, [&](auto i) { return get(seconds_low_, i) > 0; });
    find_dry_velocities(low | mixed_, velocity);
    set(low, uptake, [&](auto i) { return get(velocity, i) * get(seconds_low_, i); });
    set(mixed_, uptake, [&](auto i) {
      // BoundaryLayer mixes once in the whole step, so a piece takes its share of that step's loss.
      const Doubles whole = magnitude(safe(mixed_, parcels_.dt, i));
      const Doubles piece = magnitude(safe(mixed_, weather_.pieces(), i));
      const Doubles mixings =
          clamped(whole / std::max(settings_.mixing_time, 1e-9), all_of(1e-9), all_of(1e9));
      const Doubles unmixed = safe(mixed_, velocity, i) * whole / surface_layer;
      const Doubles spread = settings_.diffusion.vertical * whole / (surface_layer * surface_layer);
      return surface_layer * (piece / whole) *
             mixed_loss(unmixed, with_diffusion(mixings, unmixed, spread), safe(mixed_, low_share_, i),
                        safe(mixed_, seconds_low_, i) / piece);
    });
    each_with(lanes_, [&](auto i) {
      const Doubles settled = get(sunk_, i) > 0 ? get(sunk_, i) : Doubles{};
      const Doubles dry = (settled + get(uptake, i)) / surface_layer;
      const Doubles loss = if_in(lanes_, i, dry + get(wet_loss_, i), Doubles{});
      if (lanes_of(Longs(loss > 0)) == 0) return;
      const Doubles mass = get(parcels_.mass, i);
      const Doubles kept = mass * detail::exp(-clamped(loss, Doubles{}, all_of(loss_max)));
      const Doubles deposited = widened(narrowed(get(parcels_.deposited, i) + magnitude(mass - kept)));
      // Only deposition spends a particle. A physics may empty one itself, and fill it again.
      const Longs is_spent = (loss > 0) & (magnitude(kept) < last_share * deposited) &
                             (magnitude(mass) >= last_share * get(parcels_.deposited, i)) &
                             is_finite(deposited);
      const Doubles left = is_spent ? Doubles{} : kept;
      const Doubles rate = (mass - left) / magnitude(get(parcels_.dt, i)), dry_rate = rate * (dry / loss);
      const auto keep = [&](Values& values, Doubles value) {
        put(values, i, loss > 0 ? value : get(values, i));
      };
      keep(parcels_.dry, get(parcels_.dry, i) + dry_rate);
      keep(parcels_.wet, get(parcels_.wet, i) + (rate - dry_rate));
      keep(parcels_.mass, left), keep(parcels_.deposited, deposited);
      parcels_.spent |= LaneMask{lanes_of(is_spent)} << i;
    });
  }

  // No jump leads out of a turbulent layer, so none that would end in it is made. The horizontal jump and the
  // vertical one are judged apart, since only each by itself is as likely as its reverse.
  void diffuse() {
    const Diffusion& both = settings_.diffusion;
    if (!settings_.is_turbulent()) return weather_.diffuse(lanes_, both);
    if (both.horizontal > 0) diffuse_above_the_layer({both.horizontal, 0});
    if (both.vertical > 0) diffuse_above_the_layer({0, both.vertical});
  }

  void diffuse_above_the_layer(const Diffusion& diffusion) {
    const LaneMask lanes = lanes_ & ~inside_;
    if (lanes == 0) return;
    alignas(64) const Vecs before = parcels_.position;
    alignas(64) Values depth{}, heights{};
    weather_.diffuse(lanes, diffusion);
    read_turbulent_depth(lanes, depth);
    const LaneMask near = lanes & ~weather_.surely_above(lanes & lanes_, depth);
    read_air(OfAir::height, near, parcels_.position, heights);
    const LaneMask entered = among(near, [&](auto i) { return get(heights, i) <= get(depth, i); });
    for (int axis = 0; axis < 3; ++axis)
      set(entered, parcels_.position[axis], [&](auto i) { return get(before[axis], i); });
  }

  LaneMask inside_ = 0, mixed_ = 0;  // in a turbulent layer, and in a simple one
  alignas(64) Values height_{}, speed_{}, wet_loss_{}, seconds_low_{}, sunk_{}, low_share_{};
  Column column_;
};

inline void take_step(const Dispersion& settings, detail::Parcels& parcels, Weather& weather) {
  parcels.dry = parcels.wet = {};
  LaneMask lanes = parcels.lanes & lanes_where(std::bit_width(parcels.lanes),
                                               [&](auto i) { return get(parcels.dt, i) != 0; });
  while (lanes != 0) lanes = Step(settings, parcels, weather, lanes).take();
}
