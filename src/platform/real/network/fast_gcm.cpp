#include "platform/real/network/fast_gcm.hpp"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <new>
#include <optional>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/result.hpp"

// The library exports these, but its header has only their types. Its own way to find them would link 12 MB
// of other ciphers, and test them all at each start.
extern "C" {
std::remove_pointer_t<aes_gcm_pre_t> aes_gcm_pre_128_vaes_avx512;
std::remove_pointer_t<aes_gcm_init_t> aes_gcm_init_128_vaes_avx512;
std::remove_pointer_t<aes_gcm_enc_dec_update_t> aes_gcm_enc_128_update_vaes_avx512,
    aes_gcm_dec_128_update_vaes_avx512;
std::remove_pointer_t<aes_gcm_enc_dec_finalize_t> aes_gcm_enc_128_finalize_vaes_avx512,
    aes_gcm_dec_128_finalize_vaes_avx512;
}

namespace tidewright::platform {
namespace {

using Byte = unsigned char;
constexpr std::size_t key_bytes = 16, iv_bytes = 12, tag_bytes = 16;
using Tag = std::array<Byte, tag_bytes>;

struct Context {
  enum class Stage { needs_iv, has_iv, begun };

  alignas(64) gcm_key_data key;
  gcm_context_data message;
  std::array<Byte, iv_bytes> iv;
  std::optional<Tag> tag;  // to check, or as it came out
  bool has_key = false, encrypts = false;
  Stage stage = Stage::needs_iv;  // an IV serves for one message
};

Context* make_context(void*) { return new (std::nothrow) Context{}; }

void free_context(Context* context) {
  OPENSSL_cleanse(&context->key, sizeof context->key);
  OPENSSL_cleanse(&context->message, sizeof context->message);
  delete context;
}

int set_context_parameters(Context* context, const OSSL_PARAM* given) {
  for (; given != nullptr && given->key != nullptr; ++given) {
    const std::string_view name = given->key;
    if (name == OSSL_CIPHER_PARAM_AEAD_IVLEN) {
      std::size_t size = 0;
      if (OSSL_PARAM_get_size_t(given, &size) == 0 || size != iv_bytes) return 0;
    } else if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      if (context->encrypts || given->data == nullptr || given->data_size != tag_bytes) return 0;
      std::copy_n(static_cast<const Byte*>(given->data), tag_bytes, context->tag.emplace().data());
    } else {
      return 0;
    }
  }
  return 1;
}

int get_parameters(OSSL_PARAM* wanted) {
  constexpr std::array<std::pair<std::string_view, std::size_t>, 7> known{
      {{OSSL_CIPHER_PARAM_IVLEN, iv_bytes},
       {OSSL_CIPHER_PARAM_KEYLEN, key_bytes},
       {OSSL_CIPHER_PARAM_AEAD_TAGLEN, tag_bytes},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
  for (; wanted != nullptr && wanted->key != nullptr; ++wanted) {
    const auto* found = std::ranges::find(known, wanted->key, &decltype(known)::value_type::first);
    if (found != known.end() && OSSL_PARAM_set_size_t(wanted, found->second) == 0) return 0;
  }
  return 1;
}

int get_context_parameters(Context* context, OSSL_PARAM* wanted) {
  if (OSSL_PARAM* tag = OSSL_PARAM_locate(wanted, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (!context->encrypts || !context->tag) return 0;
    if (OSSL_PARAM_set_octet_string(tag, context->tag->data(), tag_bytes) == 0) return 0;
  }
  return get_parameters(wanted);
}

template <bool encrypts>
int start(Context* context, const Byte* key, std::size_t key_size, const Byte* iv, std::size_t iv_size,
          const OSSL_PARAM* parameters) {
  context->encrypts = encrypts;
  context->stage = Context::Stage::needs_iv;
  context->tag.reset();
  if ((key != nullptr && key_size != key_bytes) || (iv != nullptr && iv_size != iv_bytes)) return 0;
  if (key != nullptr) {
    aes_gcm_pre_128_vaes_avx512(key, &context->key);
    context->has_key = true;
  }
  if (iv != nullptr && context->has_key) {
    std::copy_n(iv, iv_bytes, context->iv.data());
    context->stage = Context::Stage::has_iv;
  }
  return set_context_parameters(context, parameters);
}

// The first call, with nowhere to write, brings the associated data.
int update(Context* context, Byte* to, std::size_t* written, std::size_t room, const Byte* from,
           std::size_t size) {
  if (to == nullptr) {
    if (context->stage != Context::Stage::has_iv) return 0;
    aes_gcm_init_128_vaes_avx512(&context->key, &context->message, context->iv.data(), from, size);
    context->stage = Context::Stage::begun;
  } else {
    if (context->stage != Context::Stage::begun || room < size) return 0;
    const auto pass =
        context->encrypts ? aes_gcm_enc_128_update_vaes_avx512 : aes_gcm_dec_128_update_vaes_avx512;
    pass(&context->key, &context->message, to, from, size);
  }
  *written = size;
  return 1;
}

int finish(Context* context, Byte*, std::size_t* written, std::size_t) {
  if (std::exchange(context->stage, Context::Stage::needs_iv) != Context::Stage::begun) return 0;
  Tag tag{};
  const auto end =
      context->encrypts ? aes_gcm_enc_128_finalize_vaes_avx512 : aes_gcm_dec_128_finalize_vaes_avx512;
  end(&context->key, &context->message, tag.data(), tag_bytes);
  *written = 0;
  if (context->encrypts) context->tag = tag;
  return int(context->tag && CRYPTO_memcmp(context->tag->data(), tag.data(), tag_bytes) == 0);
}

OSSL_DISPATCH entry(int id, auto* function) { return {id, reinterpret_cast<void (*)()>(function)}; }

const OSSL_ALGORITHM* algorithms_for(void*, int operation, int* uncacheable) {
  static const std::array functions{entry(OSSL_FUNC_CIPHER_NEWCTX, make_context),
                                    entry(OSSL_FUNC_CIPHER_FREECTX, free_context),
                                    entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, start<true>),
                                    entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, start<false>),
                                    entry(OSSL_FUNC_CIPHER_UPDATE, update),
                                    entry(OSSL_FUNC_CIPHER_FINAL, finish),
                                    entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_parameters),
                                    entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_context_parameters),
                                    entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_context_parameters),
                                    OSSL_DISPATCH{}};
  static const std::array<OSSL_ALGORITHM, 2> ciphers{
      {{"AES-128-GCM:id-aes128-GCM", "provider=ipsec-mb", functions.data()}, {}}};
  *uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? ciphers.data() : nullptr;
}

int open_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** offered, void**) {
  static const std::array functions{entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, algorithms_for),
                                    OSSL_DISPATCH{}};
  *offered = functions.data();
  return 1;
}

bool has_vector_aes() {
  return __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq") &&
         __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
         __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("bmi2");
}

OSSL_PROVIDER* install() {
  TW_CHECK(EVP_set_default_properties(nullptr, "provider!=ipsec-mb") &&
           OSSL_PROVIDER_add_builtin(nullptr, "ipsec-mb", open_provider));
  return OSSL_PROVIDER_try_load(nullptr, "ipsec-mb", 1);
}

}  // namespace

const char* prefer_fast_gcm() {
  static const OSSL_PROVIDER* const provider = has_vector_aes() ? install() : nullptr;  // for good
  return provider != nullptr ? "?provider=ipsec-mb" : nullptr;
}

}  // namespace tidewright::platform
