// A user's physics is compiled once for each instruction set, since a cluster may have mixed processors.
// The first form is the definition, which `reference` runs. The others are short cuts with its bits.
#pragma once

#include <string>

#include "base/bytes.hpp"
#include "field/kernels/kernels.hpp"

namespace tidewright::physics {

struct Form {
  field::InstructionSet set;
  std::string_view options;  // for either compiler
};
inline constexpr std::array forms = {
    Form{field::InstructionSet::plain, ""},
    Form{field::InstructionSet::avx2, "-Wa,--defsym=tidewright_is_wide=1 -mavx2 -mfma"},
    Form{field::InstructionSet::avx512,
         "-Wa,--defsym=tidewright_is_wide=1 "
         "-mavx512f -mavx512dq -mavx512vl -mprefer-vector-width=512"}};

// A line of C++ that makes an error, in the wide forms, of each instruction whose results the first form
// might not have. A physics for which the compiler chooses one goes without that form.
std::string unequal_instructions();

// Preprocessed text, as a wide form compiles it: with the short arc of Field::moved() in line. That needs
// fused products, which the first form has only as calls.
std::string with_arcs_in_line(std::string preprocessed);

// As a job holds them. A library is empty if there is no such form.
std::string joined(std::array<std::string, forms.size()> libraries);
// The widest library that this instruction set can run.
ByteView form_for(field::InstructionSet set, ByteView all);
// Any text after the libraries says why their step is not vectorised.
std::string_view remark_in(ByteView all);

}  // namespace tidewright::physics
