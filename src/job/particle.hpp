// A particle and its records as they travel: fixed-width bytes that only the physics interprets.
#pragma once

#include <bit>
#include <string_view>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "field/description.hpp"

namespace tidewright::job {

// Why a trajectory ended: the `status` flag of an export.
enum class Ending : std::uint8_t { not_yet, reached_end, stopped, left_domain, missing_data };

// Trajectories that have ended are counted in arrays of this order.
constexpr std::array ending_names{"reached_end", "stopped", "left_domain", "missing_data"};
constexpr std::size_t ending_count = ending_names.size();
constexpr std::size_t index_of(Ending ending) { return static_cast<std::size_t>(ending) - 1; }
using Endings = std::array<std::uint64_t, ending_count>;

// Followed by the physics' State, as the physics left it. Its padding may hold anything.
struct ParticleHeader {
  // Two bits, which are not both 0 while the record at its release is still to be made.
  static constexpr std::uint8_t unrecorded = 5;
  static constexpr std::uint8_t sets_out = 1;         // after that record it takes steps,
  static constexpr std::uint8_t stopped_by_seed = 5;  // or ends as `stopped`,
  static constexpr std::uint8_t placeless = 4;        // or as `missing_data`, since a gap hid its height
  static constexpr std::uint8_t at_release = 2;       // it has taken no step yet
  // For one journey only, and no part of any result.
  static constexpr std::uint8_t stays_home = 8;  // its home steps it all the way
  static constexpr std::uint8_t audit = 16;      // a second copy, traced to compare with the first
  static constexpr std::uint8_t returns = 32;    // it goes no further than the end of its leg
  // A multiple of the unit is the tag of a recount, whose copies make no results but their sums.
  static constexpr std::uint8_t recount_unit = 64, recount = 3 * recount_unit;
  static constexpr std::uint8_t journey = stays_home | audit | returns | recount;

  field::Vec position{};
  Trajectory trajectory = 0;
  Step step = 0;          // where it is on the job's clock, or will be released
  NodeId home = no_node;  // where its results go; no part of any result
  Ending ending = Ending::not_yet;
  std::uint8_t flags = 0;

  Ending ending_at_release() const {
    const int how = flags & unrecorded;
    return how == stopped_by_seed ? Ending::stopped
           : how == placeless     ? Ending::missing_data
                                  : Ending::not_yet;
  }
};
static_assert(sizeof(ParticleHeader) == 40);

// Reads a header's fields where they lie. To load the whole header is to copy it to the stack first.
class ParticleView {
 public:
  explicit ParticleView(const std::byte* particle) : at_(particle) {}

  double coordinate(std::size_t axis) const {
    return load<double>(at_ + offsetof(ParticleHeader, position) + axis * sizeof(double));
  }
  Trajectory trajectory() const { return load<Trajectory>(at_ + offsetof(ParticleHeader, trajectory)); }
  Step step() const { return load<Step>(at_ + offsetof(ParticleHeader, step)); }
  NodeId home() const { return load<NodeId>(at_ + offsetof(ParticleHeader, home)); }
  Ending ending() const { return load<Ending>(at_ + offsetof(ParticleHeader, ending)); }
  std::uint8_t flags() const { return load<std::uint8_t>(at_ + offsetof(ParticleHeader, flags)); }

 private:
  const std::byte* at_;
};

// One row of a seed file.
struct Seed {
  static constexpr Step ended = ~Step{0};  // as a release: it ended in the job that this one continues
  static constexpr Step ended_missing = ended - 1;  // likewise, as missing_data
  // A NaN among the values, in place of a whole number that no double holds. A physics may not take it up.
  static constexpr std::uint64_t too_long_bits = 0x7ff8'0000'0b16'0b16;
  static constexpr double too_long = std::bit_cast<double>(too_long_bits);
  static constexpr std::string_view too_long_text =
      "has whole numbers beyond 2^53, which a starting value cannot hold; give it in two parts";
  static bool is_too_long(double value) { return std::bit_cast<std::uint64_t>(value) == too_long_bits; }
  // Likewise for a variable of an export that has not a value for each record, and for one that has lost
  // some.
  static constexpr std::uint64_t reshaped_bits = too_long_bits + 1, lost_bits = too_long_bits + 2;
  static constexpr double reshaped = std::bit_cast<double>(reshaped_bits),
                          lost = std::bit_cast<double>(lost_bits);
  // And for one that `export --variables` left out.
  static constexpr std::uint64_t left_out_bits = too_long_bits + 3;
  static constexpr double left_out = std::bit_cast<double>(left_out_bits);
  // Why it may not be taken up; empty if it may.
  static std::string_view flaw_of(double value) {
    switch (std::bit_cast<std::uint64_t>(value)) {
      case too_long_bits: return too_long_text;
      case reshaped_bits:
        return "does not have the dimensions (trajectory, obs) in the export; restore them, or drop the "
               "variable";
      case lost_bits:
        return "has missing values, and had none when it was exported; restore them, or if they are meant, "
               "take its name out of the attribute tidewright_without_nan";
      case left_out_bits:
        return "was recorded, but left out of the export; export it too, or to start it afresh, remove the "
               "attribute tidewright_left_out";
      default: return {};
    }
  }

  field::Vec position{};
  Step release = 0;
  std::vector<double> values;  // one for each of Seeding::columns

  bool has_ended() const { return release >= ended_missing; }
  void serialize(auto& archive) { archive(position, release, values); }
};

}  // namespace tidewright::job
