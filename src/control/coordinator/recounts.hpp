// Tells nodes where one job's sums go, and orders a recount of a member's leg whose sums do not balance
// though its particles have long been through it. A recount that was not needed costs only time.
#pragma once

#include "control/coordinator/homes.hpp"

namespace tidewright::control {

class Recounts {
 public:
  // What the living nodes last said together. A member waits only for those of its own pool.
  struct Survey {
    struct Pool {
      std::uint32_t number = 0;      // as Division::survey_of() gives it
      bool is_calling_roll = false;  // after a loss
    };

    std::function<Pool(std::uint32_t member)> of;
    job::Frontier frontier, foremost;
    Duration still{};  // as in job::Pulse
  };

  Recounts(JobId id, const job::Job& outline, spdlog::logger& log) : id_(id), outline_(outline), log_(log) {}

  void report(NodeId node, const std::vector<job::SumProgress>& homes);
  void note_refused(const std::map<std::uint32_t, std::uint32_t>& serials);  // by member
  // The orders must leave in the next pulse.
  void reconcile(const Catalog& catalog, const Census& census, const Survey& survey, const SeedSource& seeds,
                 OrdersByNode& orders);
  // A wave has just left, and may be through long before the next beat.
  bool awaits_short_wave(const Census& census) const;
  // For the members that have a living home of sums.
  std::map<std::uint32_t, job::Summing> summing(const Catalog& catalog, const membership::View& view) const;

 private:
  struct Home {
    NodeId node;
    job::SumProgress progress;
  };
  using HomesByPart = std::map<std::uint32_t, Home>;
  struct Member {
    job::Recount recount;
    std::vector<NodeId> counters;
    std::vector<NodeId> alive;                 // when the last attempt began, until one of those is lost
    std::uint32_t attempts = 0, silences = 0;  // at that leg
    std::uint32_t orders_left = 0;             // there is one for each leg and shard
    // Orders leave in waves that fit the nodes' memory. What is left of one, and when it last was seen.
    std::uint32_t wave_left = 0, wave_survey = 0;
    Duration wave_at{};
    bool is_refused = false;
    bool awaits_ends = false;  // the first wave follows the nodes' sending, as if that were one
    // The oldest leg that does not balance, and since when nothing has come for it, or no node has had it.
    std::uint32_t leg = 0, news = 0, deserted_from_survey = 0;
    std::uint32_t deserted_until = 0;  // the particles had left every leg before this, at the last recount
    std::uint32_t spoilt_until = 0;    // no particle had reached this leg when its pool last knew of a loss
    Duration quiet_since{}, deserted_since{};
  };

  std::map<std::uint32_t, HomesByPart> living_homes(const membership::View& view) const;
  bool is_finished(std::uint32_t member, std::uint32_t part, const Catalog& catalog) const;
  bool is_due(std::uint32_t member, const HomesByPart& homes, const Catalog& catalog, const Census& census,
              const Survey& survey);
  std::vector<NodeId> able_to_count(const Census& census) const;
  void begin(std::uint32_t member, const HomesByPart& homes, std::size_t members, const Census& census,
             const Survey& survey);
  std::uint32_t wave_size(const Census& census, std::size_t members) const;
  bool has_wave_passed(std::uint32_t member, const Census& census, const Survey& survey) const;
  void order(std::uint32_t member, const Catalog& catalog, const Census& census, const SeedSource& seeds,
             OrdersByNode& orders);

  const JobId id_;
  const job::Job& outline_;
  spdlog::logger& log_;
  std::map<NodeId, std::vector<job::SumProgress>> reported_;
  std::map<std::uint32_t, Member> members_;
  std::optional<Duration> first_due_at_;
};

}  // namespace tidewright::control
