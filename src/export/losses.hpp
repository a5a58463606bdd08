// The particles that a grid does not count, though no physics stopped them. Zero always means clean air, so
// an empty cell in which they might be is unknown: NaN.
#pragma once

#include "export/schema.hpp"
#include "job/track.hpp"

namespace tidewright::exports {

class Losses {
 public:
  // Both must outlive it.
  Losses(const job::Job& job, const job::Grid& grid, std::optional<std::uint32_t> only_member);

  void add(std::span<const job::Track> tracks);  // it needs only their endings and last steps
  void finish();

  static constexpr std::array kinds = {job::Ending::missing_data, job::Ending::left_domain};
  // By the end of a time bin, in the order traced.
  double count(job::Ending kind, std::uint32_t member, std::uint32_t bin) const;
  double total(job::Ending kind) const;
  // Whether some of that member's empty cells are unknown in that bin.
  bool has_unknown_cells(std::uint32_t member, std::uint32_t bin) const;
  // Makes those NaN, in one layer. Layers are counted through all classes.
  void mark_unknown(std::uint32_t member, std::uint32_t bin, std::size_t layer,
                    std::span<double> cells) const;

  Attributes attributes() const;  // none, if there are no losses
  void tell_the_user() const;

 private:
  bool has_any_beyond(std::uint32_t member, std::uint32_t bin) const;

  const job::Job& job_;
  const job::Grid& grid_;
  const std::uint32_t bins_;
  std::array<std::vector<bool>, 3> is_beyond_;  // the field, by column, row and layer
  bool has_cells_beyond_ = false;
  std::map<std::pair<job::Ending, std::uint32_t>, std::vector<double>>
      counts_;            // by kind and member, and bin
  double outsiders_ = 0;  // of the members that are exported
  Step first_missing_ = ~Step{0};
};

}  // namespace tidewright::exports
