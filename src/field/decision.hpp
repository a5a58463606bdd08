// What was concluded about a job's input, and on what evidence. `describe` shows these. They are not stored.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

namespace tidewright::field {

struct Decision {
  std::string subject;   // such as "direction of w"
  std::string choice;    // such as "upward"
  std::string evidence;  // a CF attribute, a known producer or a key in the job
};

using Decisions = std::vector<Decision>;

// Many files repeat one decision, so only the first evidence for it is kept.
inline void add(Decisions& decisions, Decision decision) {
  const auto is_same = [&](const Decision& other) {
    return other.subject == decision.subject && other.choice == decision.choice;
  };
  if (std::ranges::none_of(decisions, is_same)) decisions.push_back(std::move(decision));
}

}  // namespace tidewright::field
