#include "physics/calls/progress.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include "physics/calls/complaint.hpp"

namespace tidewright::physics {

Error Progress::blame(const job::Job& job, std::string_view words) const {
  const std::string what = quotable(words);
  if (function == Function::constructor) return {.message = fmt::format("the physics' constructor {}", what)};
  if (function < Function::seed || function > Function::record)
    return {.message = fmt::format("as its globals were initialised, the physics {}", what)};
  const int at = std::clamp(lane, 0, batch_size_max - 1);
  std::string who = fmt::format("particle {}", id[at]);
  if (job.field.members > 1)
    who += fmt::format(" of member {} (trajectory {})", member, member * job.seeding.count + id[at]);
  const char* name = function == Function::seed ? "seed" : function == Function::step ? "step" : "record";
  return {.message = fmt::format("{}, step {}: the physics' {}() {}", who, step[at], name, what)};
}

void Progress::give_up(std::string_view what, std::string_view more) {
  std::size_t size = what.copy(last_words.data(), last_words.size() - 1);
  size += more.copy(&last_words[size], last_words.size() - 1 - size);
  last_words[size] = '\0';
  _exit(1);
}

}  // namespace tidewright::physics
