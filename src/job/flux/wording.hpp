// What the words of a flux map's header suggest. meaning.cpp weighs that against declarations and keys.
#pragma once

#include "dataset/cf/prose.hpp"
#include "job/flux/header.hpp"

namespace tidewright::job::flux {

bool names_a_sink(const Remark& remark);
bool names_a_source(const Remark& remark);

// The first label of the variable that is not understood, and so may name a sink. A label is understood if
// all its words are neutral, as in "total CO2 flux", or if the variable or its file is called an emission.
const Remark* label_in_doubt(std::span<const Remark> remarks);

// As sign_in(), but it also knows sentences such as "positive values are emissions".
dataset::cf::Said sign_of(const Remark& remark);

// Whether a remark that sign_of() does not understand may be a sign convention, and no passing mention.
bool may_define_a_sign(const Remark& remark);

// Whether the variable is of an aerosol whose mass is its carbon, and nothing suggests a gas.
bool is_of_soot(std::span<const Remark> remarks);

}  // namespace tidewright::job::flux
