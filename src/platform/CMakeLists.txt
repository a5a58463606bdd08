find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
tidewright_library(platform tw_base libssl.a libcrypto.a Boost::headers)
