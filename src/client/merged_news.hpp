// Without etcd, nodes' answers are of any age, and their versions cannot order them: a version begins with a
// revision of etcd, which may have gone back. But a job only ever rises in store::Rank.
#pragma once

#include "control/requests.hpp"

namespace tidewright::client {

// Gives `kept` each job's highest rank in either answer. Of equal ranks its own stays, as does all else.
// Returns whether `other` has taken its place altogether.
bool merge_news(control::Answer& kept, control::Answer other);

}  // namespace tidewright::client
