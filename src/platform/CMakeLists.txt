find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL 3 REQUIRED)
tidewright_library(platform tw_base libssl.a libcrypto.a libIPSec_MB.a Boost::headers ${CMAKE_DL_LIBS})

# libcurl is loaded when it is first needed. tools/bundle reads CURL_LIBRARY from the cache.
find_library(CURL_LIBRARY curl REQUIRED)
execute_process(COMMAND ${CMAKE_OBJDUMP} -p ${CURL_LIBRARY} OUTPUT_VARIABLE headers COMMAND_ERROR_IS_FATAL ANY)
string(REGEX MATCH "SONAME +([^\n]+)" soname "${headers}")
set_source_files_properties(real/objects/http.cpp PROPERTIES COMPILE_DEFINITIONS TIDEWRIGHT_CURL_SONAME="${CMAKE_MATCH_1}")
