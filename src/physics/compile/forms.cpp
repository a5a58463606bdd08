#include "physics/compile/forms.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

namespace tidewright::physics {
namespace {

// A physics with large tables has only the first form, so that it still fits in a job.
constexpr std::size_t library_bytes_max = 512 * KiB;

ByteView take_library(ByteView& all) {
  if (all.size() < sizeof(std::uint64_t)) return {};
  const ByteView rest = all.subspan(sizeof(std::uint64_t));
  const ByteView library = rest.first(std::min(load<std::uint64_t>(all.data()), rest.size()));
  all = rest.subspan(library.size());
  return library;
}

}  // namespace

std::string unequal_instructions() {
  std::string text;
  const auto ban = [&](const std::string& name) {
    text += fmt::format(R"(.macro {} operands:vararg\n.err\n.endm\n)", name);
  };
  // g++ 12.1 and 12.2 fuse the products of complex numbers even with -ffp-contract=off.
  for (const char* kind : {"addsub", "subadd"})
    for (const char* order : {"132", "213", "231"})
      for (const char* type : {"ps", "pd"}) ban(fmt::format("vfm{}{}{}", kind, order, type));
  // C++ does not say what unsigned integer a negative number becomes, and these give another than SSE2.
  for (const char* conversion : {"sd2usi", "ss2usi", "pd2udq", "pd2uqq", "ps2udq", "ps2uqq"})
    for (const char* suffix : {"", "l", "q", "x", "y"}) ban(fmt::format("vcvtt{}{}", conversion, suffix));
  // Only the first form looks at the rounding mode after each particle.
  for (const char* setter :
       {"ldmxcsr", "vldmxcsr", "fldcw", "fldenv", "frstor", "fxrstor", "fxrstor64", "xrstor", "xrstor64"})
    ban(setter);
  return R"(asm(".ifdef tidewright_is_wide\n)" + text + ".endif\");\n";
}

// The first match is in tidewright/detail/maths.hpp, which the prelude includes before the user's text.
std::string with_arcs_in_line(std::string preprocessed) {
  boost::replace_first(preprocessed, "has_arcs_in_line = false", "has_arcs_in_line = true");
  return preprocessed;
}

// Each follows its size.
std::string joined(std::array<std::string, forms.size()> libraries) {
  std::string all;
  for (std::string& library : libraries) {
    if (!all.empty() && library.size() > library_bytes_max) library.clear();
    const std::uint64_t size = library.size();
    all.append(reinterpret_cast<const char*>(&size), sizeof size).append(library);
  }
  return all;
}

ByteView form_for(field::InstructionSet set, ByteView all) {
  ByteView widest;
  for (const Form& form : forms) {
    if (form.set > set) break;
    if (const ByteView library = take_library(all); !library.empty()) widest = library;
  }
  return widest;
}

std::string_view remark_in(ByteView all) {
  for (std::size_t form = 0; form < forms.size(); ++form) take_library(all);
  return {reinterpret_cast<const char*>(all.data()), all.size()};
}

}  // namespace tidewright::physics
