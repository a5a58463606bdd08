// Finds a mistaken `seed` or `record` of a final physics that is a template. C++ can only try calls, and some
// templates suit none that could be thought of. So g++ is made to list the declarations.
#pragma once

#include <functional>

#include "base/result.hpp"

namespace tidewright::physics {

// Gives what the compiler says of preprocessed text, with access unchecked and no limit on errors.
using Diagnose = std::function<Result<std::string>(const std::string& text)>;

// `library` is what `preprocessed` was compiled to. A mistake is bad_input, and its message a declaration
// with the remedy.
Result<> check_final_templates(std::string_view library, const std::string& preprocessed,
                               const Diagnose& diagnose);

}  // namespace tidewright::physics
