// Clang's part in a wide form: the step alone, if it is a simple one (simple_step.hpp), since clang's
// vectorisers are sound and g++'s are not. Its object is linked beside g++'s of the first form, which still
// makes the physics, seeds, records, and repeats steps.
#pragma once

#include <string>
#include <vector>

#include "physics/compile/forms.hpp"
#include "physics/compile/simple_step.hpp"

namespace tidewright::physics::clang {

// A library that has this function gives its Entry by it, and not by tidewright_physics.
constexpr char entry_name[] = "tidewright_physics_with_clang";

constexpr char lack[] = "there is no clang++ 19 on PATH";

// A physics file with no code of its own. g++ preprocesses it only if its version has been tested with clang.
constexpr char empty_physics[] = R"(
#if __GNUC__ != 12 || __GNUC_MINOR__ != 2 || _GLIBCXX_RELEASE != 12
#error
#endif
#include <tidewright/physics.hpp>
)";

// `headers` is what g++ has made of empty_physics.
std::string source_from(std::string_view headers, const SimpleStep& step);

// For reading that source. The back end needs only some of them.
std::vector<std::string> front_end_options();
std::vector<std::string> back_end_options();

// Takes the front end's unoptimised IR. Makes all but the entry private to it, and names the maths' vector
// forms.
std::string ir_for(const Form& form, std::string_view ir);

}  // namespace tidewright::physics::clang
