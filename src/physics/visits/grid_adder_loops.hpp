// The loops of GridAdder, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"

// The lanes whose numbers are not whole, from 0 and below `classes`.
inline LaneMask without_class(const Lanes<double>& numbers, double classes) {
  return ~lanes_where(field::lanes_max, [&](auto i) {
    const Doubles number = get(numbers, i);
    return (number >= 0) & (number < classes) & (nearest_whole(number) == number);
  });
}

// Gives each lane's term for the grid's air sums, or 0 outside its layers. Returns those that have none.
inline LaneMask weigh_air(AirSum kind, const std::vector<double>& edges, const Lanes<double>& z,
                          const Lanes<double>* weights, const Lanes<double>& densities,
                          Lanes<double>& terms) {
  const double low = edges.front(), high = edges.back();
  return ~lanes_where(field::lanes_max, [&](auto i) {
    const Doubles weight = weights ? get(*weights, i) : all_of(1);
    const Doubles anywhere =
        kind == AirSum::times_density ? weight * get(densities, i) : weight / get(densities, i);
    const Doubles term = ((get(z, i) < low) | (get(z, i) >= high)) ? Doubles{} : anywhere;
    put(terms, i, term);
    return magnitude(term) <= 1e10 * sums::term_max;
  });
}
