// All that a flux map's header says in words: its variable's name and attributes, and the file's attributes.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::job::flux {

struct Remark {
  std::string attribute, text;
  std::string words;    // of the text, as words_of() gives them
  bool is_own = false;  // of the variable, and not of a file that may hold others too

  bool has(dataset::cf::Words phrases) const { return dataset::cf::has_any_of(words, phrases); }
  bool is_one_word() const { return words.find_first_of(" -", 1) + 1 == words.size(); }
  std::string quoted() const;  // for a message
};

// The variable's come first. It leaves out the file's history, and its attributes on people, papers and axes.
std::vector<Remark> remarks_on(const dataset::cf::Variable& variable);

std::string history_of(const dataset::cf::Variable& variable);

}  // namespace tidewright::job::flux
