#include "physics/compile/kit.hpp"

// CMakeLists.txt gives the assembler the folders in which to find these.
#define EMBED(symbol, file)                                                                      \
  asm(".pushsection .rodata\n" #symbol ": .incbin \"" file "\"\n" #symbol "_end:\n.popsection"); \
  extern "C" [[gnu::visibility("hidden")]] const char symbol[], symbol##_end[]

EMBED(kit_header, "tidewright/physics.hpp");
EMBED(kit_atmosphere, "tidewright/atmosphere.hpp");
EMBED(kit_dispersion, "tidewright/dispersion.hpp");
EMBED(kit_entry, "tidewright/detail/entry.hpp");
EMBED(kit_bunch, "tidewright/detail/bunch.hpp");
EMBED(kit_members, "tidewright/detail/members.hpp");
EMBED(kit_packer, "tidewright/detail/packer.hpp");
EMBED(kit_same_name, "tidewright/detail/same_name.hpp");
EMBED(kit_forward, "tidewright/detail/forward.hpp");
EMBED(kit_random, "tidewright/detail/random.hpp");
EMBED(kit_declarations, "tidewright/detail/maths.hpp");
EMBED(kit_arc, "tidewright/detail/arc.hpp");
EMBED(kit_formulas, "formulas.o");
EMBED(kit_maths, "maths.o");

namespace tidewright::physics::kit {

std::span<const File> files() {
  static const File all[] = {{"tidewright/physics.hpp", {kit_header, kit_header_end}},
                             {"tidewright/atmosphere.hpp", {kit_atmosphere, kit_atmosphere_end}},
                             {"tidewright/dispersion.hpp", {kit_dispersion, kit_dispersion_end}},
                             {"tidewright/detail/entry.hpp", {kit_entry, kit_entry_end}},
                             {"tidewright/detail/bunch.hpp", {kit_bunch, kit_bunch_end}},
                             {"tidewright/detail/members.hpp", {kit_members, kit_members_end}},
                             {"tidewright/detail/packer.hpp", {kit_packer, kit_packer_end}},
                             {"tidewright/detail/same_name.hpp", {kit_same_name, kit_same_name_end}},
                             {"tidewright/detail/forward.hpp", {kit_forward, kit_forward_end}},
                             {"tidewright/detail/random.hpp", {kit_random, kit_random_end}},
                             {"tidewright/detail/maths.hpp", {kit_declarations, kit_declarations_end}},
                             {"tidewright/detail/arc.hpp", {kit_arc, kit_arc_end}},
                             {"formulas.o", {kit_formulas, kit_formulas_end}},
                             {"maths.o", {kit_maths, kit_maths_end}}};
  return all;
}

const std::string_view inexact_functions = TIDEWRIGHT_INEXACT_FUNCTIONS;

}  // namespace tidewright::physics::kit
