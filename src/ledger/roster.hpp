// The particles of a shard that may take part in one leg, and the place of each in that leg's arrays.
// Where they are few they lie side by side, so a leg's memory follows its particles and not its shard.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace tidewright::ledger {

// A bit for each particle of a shard.
class ParticleSet {
 public:
  explicit ParticleSet(std::size_t particles) : particles_(particles), words_((particles + 63) / 64) {}

  void insert(std::size_t i) { words_[i / 64] |= bit_of(i); }
  void erase(std::size_t i) { words_[i / 64] &= ~bit_of(i); }
  bool contains(std::size_t i) const { return (words_[i / 64] & bit_of(i)) != 0; }

 private:
  friend class Roster;
  static std::uint64_t bit_of(std::size_t i) { return std::uint64_t{1} << i % 64; }

  std::size_t particles_;
  std::vector<std::uint64_t> words_;
};

class Roster {
 public:
  explicit Roster(const ParticleSet& members) : particles_(members.particles_), places_(particles_) {
    std::uint32_t count = 0;
    words_.reserve(members.words_.size());
    for (const std::uint64_t bits : members.words_) {
      words_.push_back({bits, count});
      if (bits != 0) count += std::popcount(bits);
    }
    // A look-up costs more than a few unused places do.
    if (2 * std::size_t{count} > particles_)
      words_ = {};
    else
      places_ = count;
  }

  std::size_t particles() const { return particles_; }
  std::size_t places() const { return places_; }
  // If not, every particle has a place, and that is its own number.
  bool is_sparse() const { return places_ < particles_; }
  bool has_place(std::size_t i) const {
    return !is_sparse() || (words_[i / 64].bits & ParticleSet::bit_of(i)) != 0;
  }
  // Of a particle that has one.
  std::size_t place_of(std::size_t i) const {
    if (!is_sparse()) return i;
    const Word& word = words_[i / 64];
    return word.places_before + std::popcount(word.bits & (ParticleSet::bit_of(i) - 1));
  }

 private:
  struct Word {
    std::uint64_t bits;
    std::uint32_t places_before;
  };

  std::size_t particles_, places_;
  std::vector<Word> words_;
};

}  // namespace tidewright::ledger
