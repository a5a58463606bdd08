// The files of a long archive that a short run needs. All are opened and judged first, so no name decides
// anything. The job then keeps only those round the run, since the others might not fit into it. The field
// keeps all its times, so a read gives the whole archive's values, or fails.
#pragma once

#include "dataset/paths.hpp"

namespace tidewright::dataset {

// Returns the paths of the files that it has left out.
std::vector<std::string> leave_out_distant_files(const Request& request, field::Description& field);

// Whether the stretch stands for such files. It then has none of its own.
bool is_left_out(const field::Stretch& stretch);
bool has_left_out(const field::Files& files);
tl::unexpected<Error> beyond_the_run(const field::Description& field, std::uint32_t snapshot);

// True of every file that was left out, and of any other whose name differs from one only in its numbers.
bool may_be_passed_over(const field::Files& kept, const std::string& path);

// The first of each series of the first pattern's files, whose names differ only in their numbers. Nothing,
// unless they are a small part of all the files.
std::optional<Matches> first_of_each_series(const Matches& all);

}  // namespace tidewright::dataset
