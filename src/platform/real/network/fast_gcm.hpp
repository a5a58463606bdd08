// AES-128-GCM from Intel's IPsec-MB library, offered to OpenSSL as a provider. Before 3.1, OpenSSL's own does
// not use the vector AES instructions. TLS itself stays OpenSSL's, and the bytes on the wire are the same.
#pragma once

namespace tidewright::platform {

// The property query that prefers it, or null on a processor where it would gain nothing. No other query
// finds it. It does what TLS 1.3 asks, and refuses the rest. The first call must come before any other
// thread uses OpenSSL, so a process makes its first network before it starts those.
const char* prefer_fast_gcm();

}  // namespace tidewright::platform
