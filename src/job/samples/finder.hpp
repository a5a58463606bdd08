// Finds the samples whose circles hold a particle at a step. Nearly all particles are in none, and learn that
// from one bit: the globe and the run are cut into boxes, and those that a sample touches are marked in a
// hash table.
#pragma once

#include <memory>

#include "field/kernels/kernels.hpp"
#include "job/samples/samples.hpp"

namespace tidewright::job {

// Safe on any thread.
class SampleFinder {
 public:
  // All who ask for the same samples of the same run share one, for as long as any holds it.
  static Result<std::shared_ptr<const SampleFinder>> of(const Job& job, const PackedSamples& packed);
  SampleFinder(const Job& job, Samples samples);

  const Samples& samples() const { return samples_; }
  // Of the highest station's layer, in metres above the ground. It is infinite if there is a column.
  double top() const { return top_; }

  // Of the lanes that are asked about, the positions are finite, and the steps 1 or more.
  struct Particles {
    const field::Lanes<double>&lons, &lats;
    const field::Lanes<Step>& steps;
  };
  // A particle within a row's circle.
  struct Hit {
    int lane;
    std::uint32_t row;
  };
  // Each lane's box, as the place of its bit in the table.
  using Marks = field::Lanes<std::uint64_t>;

  // The lanes for which find() may give any.
  field::LaneMask near(InstructionSet set, field::LaneMask lanes, const Particles& particles,
                       Marks& marks) const;
  // Appends the hits of some of those lanes, in their order.
  void find(InstructionSet set, field::LaneMask lanes, const Particles& particles, const Marks& marks,
            std::vector<Hit>& hits) const;

 private:
  struct Box {
    std::uint32_t column, band, window;
  };
  // For 32 boxes side by side, and any others with the same hash.
  struct Word {
    std::uint32_t columns = 0;        // a bit for each
    std::uint32_t marked_before = 0;  // bits, in the words before it
  };
  struct Circle {
    std::array<Step, 2> steps;
    float across, up;               // in degrees either way: a box that surely holds it
    double lon, lat, sine, cosine;  // the last two of the latitude
  };

  [[gnu::always_inline]] std::uint32_t band_of(double lat) const {
    return static_cast<std::int32_t>((std::clamp(lat, -90.0, 90.0) + 90) * bands_per_degree_);
  }
  [[gnu::always_inline]] std::uint64_t mark_of(Box box) const {
    // A window's words lie side by side, so that they stay in the cache.
    return (((box.window * 0x9e3779b97f4a7c15 >> 32) + box.band * words_per_band_) * 32 + box.column) &
           (32 * words_.size() - 1);
  }
  // Its place among the marked boxes.
  [[gnu::always_inline]] std::uint32_t rank_of(std::uint64_t mark) const {
    const Word word = words_[mark / 32];
    return word.marked_before + std::popcount(word.columns & ((1U << mark % 32) - 1));
  }
  void for_each_box(const Circle& circle, const auto& take) const;

  const Samples samples_;
  const double chord_squared_, bands_per_degree_;
  double top_ = 0;
  std::vector<double> columns_;  // by band; a whole number, which is less near the poles
  std::vector<Circle> circles_;  // by row
  const std::size_t words_per_band_ = static_cast<std::size_t>(360 * bands_per_degree_) / 32 + 1;
  std::vector<Word> words_;  // a power of two
  // The rows of the nth marked box are those of `listed_` from firsts_[n] to firsts_[n + 1].
  std::vector<std::uint32_t> firsts_, listed_;
};

}  // namespace tidewright::job
