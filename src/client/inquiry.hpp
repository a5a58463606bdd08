// A question about some of a job's trajectories, with what a Reader must know to deal it out.
#pragma once

#include "store/query/question.hpp"

namespace tidewright::client {

struct Inquiry {
  // The trajectories must outlive it.
  Inquiry(const job::Job& job, const job::Trajectories& chosen, const store::query::Question& asked);

  const job::Trajectories& trajectories;
  Bytes question;
  // By leg: whether it may have records in the question's periods. No leg beyond these is read.
  std::vector<std::uint8_t> wanted;
  bool with_endings = false;
  std::size_t carried_bytes = 0, answer_bytes = 0;  // for each trajectory, at most
  std::size_t answer_bytes_max = SIZE_MAX;          // for any number of them
};

// What the holders found for some of its trajectories.
struct Answers {
  job::TrajectoryRange places;
  bool is_whole = false;     // or else they cover only the first legs
  std::vector<Bytes> parts;  // in the order of their legs
};

// Of answers that are excerpts: makes a track for each of the trajectories.
Result<> assemble(const Inquiry& inquiry, const Answers& answers, std::size_t kept_bytes,
                  std::vector<job::Track>& tracks);

}  // namespace tidewright::client
