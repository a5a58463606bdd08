// A node that dies by its own fault or abort, on a thread that is AtWork, leaves a note in its data
// folder. A signal that another process sent leaves none.
#pragma once

#include <filesystem>
#include <vector>

#include "job/crash.hpp"

namespace tidewright::node {

job::Crash crash_in(std::string_view note, JobId job, const std::string& address);

// The latest note of each of the last few jobs. Older ones are removed.
std::vector<job::Crash> read_crash_notes(const std::filesystem::path& data, const std::string& address);

// Once in a process. Nobody may restart the node, so after the note this program is run as `messenger`, with
// the job's id and the note as further arguments.
void keep_crash_notes(const std::filesystem::path& data, std::vector<std::string> messenger);

// After that, a signal that ends the node is named on standard error first, with its sender. Call this
// whenever such a signal has been given a handler, which is then still called.
void name_ending_signals();

}  // namespace tidewright::node
