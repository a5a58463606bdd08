// The particles that a job's sums lack, though no physics stopped them, and where they may be. Maps, samples
// and flux products all ask this class what is unknown, and write NaN there: zero always means clean air.
#pragma once

#include "export/schema.hpp"
#include "job/track.hpp"

namespace tidewright::exports {

class Losses {
 public:
  // `job` and `grid` must outlive it. A deposit lies on the ground, so its cells do not reach past the top
  // level. A product with a flux uses only the lowest layer.
  Losses(const job::Job& job, const job::Grid& grid, std::optional<std::uint32_t> only_member,
         bool is_deposit, bool is_product = false);

  // Whether add() needs the tracks' values, to tell a particle that left by the top from one that landed.
  static bool needs_records(const job::Job& job, const job::Grid& grid, bool is_product = false);
  void add(std::span<const job::Track> tracks);  // otherwise their endings and last steps are enough
  // If `classes_are_kept`, the tracks had their values, and a lost particle is lacking only in its last
  // class.
  void finish(bool classes_are_kept = false);

  static constexpr std::array kinds = {job::Ending::missing_data, job::Ending::left_domain};
  // By the end of a time bin, in the order traced.
  double count(job::Ending kind, std::uint32_t member, std::uint32_t bin) const;
  double total(job::Ending kind) const;

  // Where lost particles may be.
  struct Reach {
    bool anywhere = false, beyond_the_sides = false, past_the_levels = false;
  };
  // Of one member's particles, or of one class of them, in the steps up to and with `last`.
  Reach reach(std::uint32_t member, Step last, std::optional<std::uint32_t> of_class = std::nullopt) const;
  Step last_step_of(std::uint32_t bin) const;
  // Whether a cell of a grid lies within that reach. Layers are counted through all classes.
  bool reaches(Reach reach, std::size_t layer, std::size_t column) const;

  // Whether some of that member's empty cells are unknown in that bin.
  bool has_unknown_cells(std::uint32_t member, std::uint32_t bin) const;
  // Makes those NaN, in one layer.
  void mark_unknown(std::uint32_t member, std::uint32_t bin, std::size_t layer,
                    std::span<double> cells) const;

  Attributes attributes() const;  // none, if there are no losses
  // `unknown` names what became NaN, such as "empty cells". If `is_affected` is false, a particle that is
  // outside the field gets a remark, and no warning.
  void tell_the_user(std::string_view unknown, bool is_affected) const;
  bool has_cells_beyond() const;

 private:
  static constexpr Step never = ~Step{0};
  static constexpr std::uint32_t any_class = ~0U;
  // For each part of a Reach, the last step that the first such particle took.
  struct Onsets {
    Step anywhere = never, beyond_the_sides = never, past_the_levels = never;

    void include(const Onsets& other);
  };

  double last_value(const job::Track& track, std::string_view column) const;  // NaN if there is none

  const job::Job& job_;
  const job::Grid& grid_;
  const std::uint32_t bins_;
  const bool is_deposit_, has_records_;
  std::array<std::vector<bool>, 3> is_beyond_;  // the field, by column, row and layer
  std::array<bool, 3> has_any_beyond_{};
  std::map<std::pair<job::Ending, std::uint32_t>, std::vector<double>>
      counts_;                                                          // by kind and member, and bin
  std::map<std::pair<std::uint32_t, std::uint32_t>, Onsets> by_class_;  // by member and class
  std::map<std::uint32_t, Onsets> by_member_;
  bool classes_are_kept_ = false;
  double outsiders_ = 0;  // of the members that are exported
  Step first_missing_ = never;
};

}  // namespace tidewright::exports
