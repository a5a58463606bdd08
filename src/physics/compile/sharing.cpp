#include "physics/compile/sharing.hpp"

#include <elf.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "physics/compile/kit.hpp"

namespace tidewright::physics {
namespace {

constexpr std::string_view stateless_functions =
    "memchr memcmp memcpy memmove memset strcmp strlen strncmp malloc calloc realloc free abort "
    "__assert_fail "
    "__stack_chk_fail __gxx_personality_v0 _Unwind_Resume _GLOBAL_OFFSET_TABLE_ __muldc3 __divdc3 __powidf2 "
    "__popcountdi2";
// Our maths and its vector forms; new and delete; exceptions; and strings, maps and hashes.
constexpr std::array stateless_families = {"tidewright_",
                                           "_ZN10tidewright",
                                           "_ZGVb",
                                           "_ZGVc",
                                           "_ZGVd",
                                           "_ZGVe",
                                           "_Znw",
                                           "_Zna",
                                           "_Zdl",
                                           "_Zda",
                                           "__cxa_",
                                           "_ZTI",
                                           "_ZTV",
                                           "_ZNSt16invalid_argument",
                                           "_ZNSt13runtime_error",
                                           "_ZNSt11logic_error",
                                           "_ZNSt12domain_error",
                                           "_ZNSt12out_of_range",
                                           "_ZNSt7__cxx1112basic_string",
                                           "_ZNKSt7__cxx1112basic_string",
                                           "_ZSt11_Hash_bytes",
                                           "_ZNKSt8__detail20_Prime_rehash"};

bool is_stateless(std::string_view name) {
  static const std::string all =
      fmt::format(" {} {} {} ", stateless_functions, kit::inexact_functions, TIDEWRIGHT_EXACT_FUNCTIONS);
  const auto has = [&](const char* part) { return name.find(part) != name.npos; };
  return all.find(fmt::format(" {} ", name)) != all.npos ||
         (name.starts_with("_ZSt") && (has("__throw_") || has("_Rb_tree_"))) ||
         std::ranges::any_of(stateless_families, [&](const char* first) { return name.starts_with(first); });
}

template <class T>
T entry_at(std::string_view file, std::size_t offset, std::size_t index = 0) {
  T entry{};
  if (file.copy(reinterpret_cast<char*>(&entry), sizeof entry, offset + index * sizeof entry) != sizeof entry)
    throw std::out_of_range("the file is cut short");
  return entry;
}

}  // namespace

bool shares_nothing(std::string_view object_file) try {
  const auto head = entry_at<Elf64_Ehdr>(object_file, 0);
  const auto section = [&](std::size_t index) {
    return entry_at<Elf64_Shdr>(object_file, head.e_shoff, index);
  };
  const auto name_at = [&](std::size_t table, std::size_t offset) {
    const std::string_view rest = object_file.substr(section(table).sh_offset + offset);
    return rest.substr(0, rest.find('\0'));
  };
  for (std::size_t index = 0; index < head.e_shnum; ++index) {
    const Elf64_Shdr part = section(index);
    const std::string_view name = name_at(head.e_shstrndx, part.sh_name);
    const bool is_the_loaders =
        name == ".data.rel.ro" || name.starts_with(".data.rel.ro.") || name.find(".DW.ref.") != name.npos;
    if ((part.sh_flags & SHF_WRITE) != 0 && part.sh_size > 0 && !is_the_loaders) return false;
    for (std::size_t i = 1; part.sh_type == SHT_SYMTAB && i < part.sh_size / sizeof(Elf64_Sym); ++i) {
      const auto symbol = entry_at<Elf64_Sym>(object_file, part.sh_offset, i);
      if (symbol.st_shndx == SHN_COMMON ||
          (symbol.st_shndx == SHN_UNDEF && !is_stateless(name_at(part.sh_link, symbol.st_name))))
        return false;
    }
  }
  return head.e_shnum > 0;
} catch (const std::out_of_range&) {
  return false;
}

}  // namespace tidewright::physics
