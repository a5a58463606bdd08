// The Langevin walk through a boundary layer, for one instruction set (base/vectors.hpp). It is in floats,
// with no fused product and no library call, so every set gives the same bits. journal/turbulence.md has the
// formulas and their sources.

inline Floats every(float x) { return x - Floats{}; }
inline Floats lesser(Floats a, Floats b) { return a < b ? a : b; }
inline Floats greater(Floats a, Floats b) { return a > b ? a : b; }
inline Floats floats_of(Ints whole) { return __builtin_convertvector(whole, Floats); }

// Within 3e-7, for a positive number that is not tiny.
inline Floats quick_log(Floats x) {
  constexpr std::int32_t root_half = 0x3f3504f3;
  const Ints twos = (Ints(x) - root_half) >> 23;
  const Floats m = Floats(Words(x) - (Words(twos) << 23)), s = (m - 1) / (m + 1), square = s * s;
  return floats_of(twos) * 0.69314718f +
         s * ((2 + square * (2.f / 3)) + square * square * (0.4f + square * (2.f / 7)));
}

inline Floats quick_exp(Floats x) {
  x = clamped(x, every(-30), every(30));
  const Floats rounded = x * 1.44269504f + 0x1.8p23f, r = x - (rounded - 0x1.8p23f) * 0.69314718f,
               square = r * r;
  const Floats near_one = (1 + r) + square * ((0.5f + r * (1.f / 6)) +
                                              square * ((1.f / 24 + r * (1.f / 120)) + square * (1.f / 720)));
  return Floats(Words(near_one) + (Words(rounded) << 23));
}

// Settling by `drop` metres, or backward a rise. In the surface layer the speed fades in proportion to the
// height, and forward a particle loses mass just as fast as that crowds them together. So the ground takes
// the speed times the concentration, however long a step is, and a backward run needs no loss to mirror it.
template <class Values, class Number>
struct Fall {
  Values end, low_share;  // the second is of the time, that is spent in the surface layer

  Fall(Values from, Values drop, auto log, auto exp) {
    constexpr Number top = surface_layer, least = height_min;
    const Values zero{}, one = zero + 1, inside = from < least ? zero + least : from;
    // Metres over the layer's top, as if the speed did not fade.
    const Values before = from < top ? top * log(inside / top) : from - top, after = before - drop;
    const Values lowest = zero - 20 * top;
    end = after < 0 ? top * exp(clamped(after, lowest, zero) / top) : from < top ? after + top : from - drop;
    const Values crossing = clamped(before / (drop == 0 ? one : drop), zero, one);
    low_share = drop > 0 ? 1 - crossing : drop < 0 ? crossing : before < 0 ? one : zero;
  }
};

// xoshiro128++ (Blackman and Vigna 2021). A step's stream is begun from two words of the particle's Random.
struct Noise {
  Words state[4];

  // A normal number with this variance, by Box and Muller: 20 bits give its radius, and 12 its angle.
  Floats normal(Floats variance) {
    const auto turned = [&](Words word, int by) { return word << by | word >> (32 - by); };
    const Words word = turned(state[0] + state[3], 7) + state[0], shifted = state[1] << 9;
    state[2] ^= state[0], state[3] ^= state[1], state[1] ^= state[2], state[0] ^= state[3];
    state[2] ^= shifted, state[3] = turned(state[3], 11);
    const Floats uniform = (floats_of(Ints(word >> 12)) + 0.5f) * 0x1p-20f;
    const Floats x = (floats_of(Ints(word & 4095)) - 2047.5f) * (3.14159265f / 4096), square = x * x;
    const Floats sine = x * ((1 - square * (1.f / 6)) +
                             square * square * (1.f / 120 - square * (1.f / 5040 - square * (1.f / 362880))));
    return square_root(-2 * quick_log(uniform) * variance) * sine;
  }
};

// Along a given vertical path, a horizontal velocity and its integral are jointly normal. So the walk carries
// their moments, and draws them once at its end.
struct Drift {
  Floats memory;                      // the velocity's mean, over its first value
  Floats mean, covariance, variance;  // of the distance; the first is over that value too

  void add(Floats kept, Floats metres) {
    memory = kept * memory;
    memory = magnitude(memory) < 1e-12f ? Floats{} : memory;  // subnormal numbers are slow
    const Floats before = kept * covariance;
    covariance = before + metres * (1 - memory * memory);
    mean += metres * memory, variance += metres * (before + covariance);
  }
  // Returns the distance.
  Floats draw(Floats& velocity, Noise& noise) const {
    const Floats unknown = greater(1 - memory * memory, every(1e-12f)), surprise = noise.normal(unknown);
    const Floats slope = covariance / unknown,
                 rest = noise.normal(greater(variance - slope * covariance, Floats{}));
    const Floats metres = mean * velocity + slope * surprise + rest;
    velocity = memory * velocity + surprise;
    return metres;
  }
};

// Along the wind, across it, and upward.
struct Profile {
  Floats sigma[3], length[3];  // a length is the deviation times the Lagrangian time
  Floats slope;                // of the last deviation

  void take(Ints lanes, const Profile& other) {
    for (int axis = 0; axis < 3; ++axis) {
      sigma[axis] = lanes ? other.sigma[axis] : sigma[axis];
      length[axis] = lanes ? other.length[axis] : length[axis];
    }
    slope = lanes ? other.slope : slope;
  }
};

// A register of walkers.
class Walk {
 public:
  void begin(const Walkers& all, std::ptrdiff_t i) {
    const auto of = [&](const Lanes<float>& values) { return read<Floats>(&values[i]); };
    depth_ = of(all.depth), per_depth_ = 1 / depth_, friction_ = of(all.friction), z_ = of(all.height);
    thinning_ = of(all.thinning), per_obukhov_ = of(all.per_obukhov), turning_ = coriolis / friction_;
    const Floats stability = depth_ * per_obukhov_, seconds = of(all.seconds);
    is_unstable_ = stability<-1, is_stable_ = stability> 1;
    const auto cube_root = [&](Floats x) {
      return quick_exp(quick_log(greater(x, every(1e-20f))) * (1.f / 3));
    };
    const Floats convective = friction_ * cube_root(stability * (-1 / float{karman}));
    thermals_ = 1.2f * convective * convective;
    gusts_ = friction_ * cube_root(12 - 0.5f * stability) + sigma_min;
    const Floats wanted = 100 * seconds * greater(1.3f * friction_, 0.7f * convective) * per_depth_;
    parts_ = truncated(lesser(wanted, every(parts_max))) + 1;
    part_ = seconds / floats_of(parts_), fall_ = of(all.fall) * part_;
    for (int n = 0; n < 4; ++n) noise_.state[n] = read<Words>(&all.seeds[n][i]);
    const Ints is_new = (of(all.eddies[0]) == 0) & (of(all.eddies[1]) == 0) & (of(all.eddies[2]) == 0);
    for (int axis = 0; axis < 3; ++axis) {
      const Floats fresh = noise_.normal(every(1));
      eddies_[axis] = is_new ? fresh : of(all.eddies[axis]);
    }
    // The end's numbers must not depend on how long the register's other lanes go on.
    last_noise_ = noise_;
    for (int n = 0; n < 4; ++n) noise_.normal(every(1));
    drifts_[0] = drifts_[1] = Drift{every(1)}, low_ = sunk_ = Floats{};
  }

  // Says whether any lane had that part to take. For the others, a part of no length changes nothing.
  bool take_part(std::int32_t nth) {
    const Ints goes_on = nth < parts_, is_inside = goes_on & (z_ <= depth_);
    if (lanes_of(goes_on) == 0) return false;
    const Floats part = is_inside ? part_ : Floats{};
    const Profile here = profile();
    // This share of a velocity is kept. It gives the right diffusivity even if the part outlasts the eddies.
    const auto kept = [&](int axis) {
      const Floats run = here.sigma[axis] * part, both = 2 * here.length[axis];
      return (both - run) / (both + run);
    };
    for (int axis = 0; axis < 2; ++axis) drifts_[axis].add(kept(axis), here.sigma[axis] * part);
    const Floats a = kept(2), force = here.slope + here.sigma[2] * thinning_;
    const Floats w = a * eddies_[2] + (1 + a) * (0.5f * part) * force + noise_.normal(1 - a * a);
    const Floats to = z_ + here.sigma[2] * part * w * (1 + here.slope * (0.5f * part) * w);
    const Floats mirrored = clamped(to > depth_ ? 2 * depth_ - to : magnitude(to), Floats{}, depth_);
    eddies_[2] = is_inside ? ((to < 0) | (to > depth_) ? -w : w) : eddies_[2];
    z_ = is_inside ? mirrored : z_;
    if (const Ints falls = goes_on & (fall_ != 0); lanes_of(falls) != 0) {
      const auto log = [&](Floats x) { return quick_log(x); };
      const auto exp = [&](Floats x) { return quick_exp(x); };
      const Fall<Floats, float> fall(z_, fall_, log, exp);
      z_ = falls ? fall.end : z_, sunk_ += falls ? fall_ * fall.low_share : Floats{};
    }
    low_ += goes_on & (z_ < float{surface_layer}) ? part_ : Floats{};
    return true;
  }

  void end(Walkers& all, std::ptrdiff_t i) {
    for (int axis = 0; axis < 2; ++axis) {
      const Drift& drift = drifts_[axis];
      write(&all.moved[axis][i], drift.draw(eddies_[axis], last_noise_));
      write(&all.variance[axis][i], drift.mean * drift.mean + drift.variance);
      write(&all.covariance[axis][i], drift.mean * drift.memory + drift.covariance);
    }
    for (int axis = 0; axis < 3; ++axis) write(&all.eddies[axis][i], eddies_[axis]);
    write(&all.height[i], z_), write(&all.seconds_low[i], low_), write(&all.sunk[i], sunk_);
  }

 private:
  static constexpr float sigma_min = 0.01f, coriolis = 1e-4f, parts_max = 1 << 16;

  Profile profile() const {
    const Floats z = clamped(z_, every(height_min), depth_), zeta = z * per_depth_;
    const unsigned unstable_lanes = lanes_of(is_unstable_), stable_lanes = lanes_of(is_stable_);
    const Floats log_zeta = (unstable_lanes | stable_lanes) != 0 ? quick_log(zeta) : Floats{};
    Profile here{};
    if (lanes_of(~(is_unstable_ | is_stable_)) != 0) here = neutral(z);
    if (unstable_lanes != 0) here.take(is_unstable_, unstable(z, zeta, log_zeta));
    if (stable_lanes != 0) here.take(is_stable_, stable(zeta, log_zeta));
    here.slope = z_ < float{height_min} ? Floats{} : here.slope;
    return here;
  }

  Profile neutral(Floats z) const {
    const Floats fading = quick_exp(-turning_ * z), upward = 1.3f * friction_ * fading * fading;
    const Floats along = 2 * friction_ * fading * fading * fading + sigma_min, sigma = upward + sigma_min;
    const Floats length = 0.5f * z / (1 + 15 * turning_ * z);
    return {{along, sigma, sigma}, {length * along / sigma, length, length}, -2 * turning_ * upward};
  }

  Profile unstable(Floats z, Floats zeta, Floats log_zeta) const {
    const Floats per_root = quick_exp(log_zeta * (-1.f / 3)), power = zeta * per_root,
                 shear = friction_ * friction_;
    const Floats upward = square_root(thermals_ * (1 - 0.9f * zeta) * power + (1.8f - 1.4f * zeta) * shear);
    const Floats sigma = upward + sigma_min, wide = 0.15f * depth_;
    const Floats diffusivity =
        float{karman} * friction_ * z * square_root(1 + 16 * z * magnitude(per_obukhov_));
    return {
        {gusts_, gusts_, sigma},
        {wide, wide, lesser(wide * (1 - quick_exp(-5 * zeta)), diffusivity / sigma)},
        (thermals_ * ((2.f / 3) * per_root - 1.5f * power) - 1.4f * shear) * (0.5f * per_depth_) / upward};
  }

  Profile stable(Floats zeta, Floats log_zeta) const {
    const Floats left = friction_ * (1 - zeta), sigma = 1.3f * left + sigma_min,
                 size = depth_ * square_root(zeta);
    return {{2 * left + sigma_min, sigma, sigma},
            {0.15f * size, 0.07f * size, 0.1f * depth_ * quick_exp(0.8f * log_zeta)},
            -1.3f * friction_ * per_depth_};
  }

  Floats depth_, per_depth_, friction_, thinning_, per_obukhov_, turning_, thermals_, gusts_, part_, fall_;
  Ints is_unstable_, is_stable_, parts_;
  Floats z_, eddies_[3], low_, sunk_;
  Drift drifts_[2];
  Noise noise_, last_noise_;
};

// The registers take each part in turn, since one part is a long chain of operations that wait for each
// other.
[[gnu::flatten]] inline void walk(Walkers& all) {
  Walk walks[batch_size_max / floats];
  const std::ptrdiff_t registers = (all.count + floats - 1) / floats;
  for (int i = all.count; i < registers * floats; ++i) all.repeat_first(i);
  for (std::ptrdiff_t r = 0; r < registers; ++r) walks[r].begin(all, r * floats);
  for (std::int32_t nth = 0, any = 1; any != 0; ++nth) {
    any = 0;
    for (std::ptrdiff_t r = 0; r < registers; ++r) any |= walks[r].take_part(nth);
  }
  for (std::ptrdiff_t r = 0; r < registers; ++r) walks[r].end(all, r * floats);
}
