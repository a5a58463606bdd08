// What compiling a physics file needs, carried inside this program so that it can be moved anywhere.
#pragma once

#include <span>
#include <string_view>

namespace tidewright::physics::kit {

struct File {
  std::string_view name, contents;
};

// The public headers, formulas.o and maths.o.
std::span<const File> files();

// The functions of maths.o whose results are not correctly rounded, with spaces between.
extern const std::string_view inexact_functions;

}  // namespace tidewright::physics::kit
