// Clang's part in a wide form: the step alone, since its vectorisers are sound and g++'s are not. It reads
// what g++ has preprocessed, so both see the same words. Its object is linked beside g++'s of the first form,
// which still makes the physics, seeds and records.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "physics/compile/forms.hpp"

namespace tidewright::physics::clang {

// A library that has this function gives its Entry by it, and not by tidewright_physics.
constexpr char entry_name[] = "tidewright_physics_with_clang";

constexpr char lack[] = "there is no clang++ 19 or later on PATH";

// The names that it may have on PATH, from the best.
std::vector<std::string> program_names();

// Nothing, if the text has a pragma or an attribute that only one of the compilers obeys.
std::optional<std::string> source_from(std::string_view preprocessed);

// For reading that source. The back end needs only some of them.
std::vector<std::string> front_end_options();
std::vector<std::string> back_end_options();

// Takes the front end's unoptimised IR. Makes all but the entry private to it, and names the maths' vector
// forms.
std::string ir_for(const Form& form, std::string_view ir, bool may_draw);

}  // namespace tidewright::physics::clang
