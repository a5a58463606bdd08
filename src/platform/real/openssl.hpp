// OpenSSL's start, and ownership of its objects.
#pragma once

#include <memory>

namespace tidewright::platform {

// For a process that may live only milliseconds. OpenSSL then does without the texts of its errors, its old
// table of ciphers, tidying up at exit, and the machine's openssl.cnf: our connections set their own terms.
// It has no effect once OpenSSL has been used.
void start_openssl_lightly();

template <auto release>
struct Releaser {
  void operator()(auto* object) const { release(object); }
};

template <class T, auto release>
using Owned = std::unique_ptr<T, Releaser<release>>;

}  // namespace tidewright::platform
