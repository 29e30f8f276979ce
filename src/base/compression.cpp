#include "base/compression.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <memory>

#include "base/error.h"

namespace lomond {
namespace {

std::size_t check_zstd_result(std::size_t result) {
  if (ZSTD_isError(result) != 0) throw Error("zstd: {}", ZSTD_getErrorName(result));
  return result;
}

void append_zstd_frame(ByteSpan input, int level, ZSTD_paramSwitch_e literal_compression, Bytes& output,
                       ByteSpan base = {}) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  check_zstd_result(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level));
  check_zstd_result(ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode, literal_compression));
  check_zstd_result(ZSTD_CCtx_refPrefix(context.get(), base.data(), base.size()));
  const std::size_t offset = output.size();
  output.resize(offset + ZSTD_compressBound(input.size()));
  output.resize(offset + check_zstd_result(ZSTD_compress2(context.get(), &output[offset], output.size() - offset,
                                                          input.data(), input.size())));
}

void read_zstd_frame(ByteSpan frame, std::size_t max_size, Bytes& output, ByteSpan base) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > max_size) throw Error("zstd: the frame header is damaged or its size exceeds max_size={}", max_size);
  output.resize(size);
  check_zstd_result(ZSTD_DCtx_refPrefix(context.get(), base.data(), base.size()));
  check_zstd_result(ZSTD_decompressDCtx(context.get(), output.data(), size, frame.data(), frame.size()));
}

}  // namespace

void compress_bytes(ByteSpan input, int level, Bytes& output) { append_zstd_frame(input, level, ZSTD_ps_auto, output); }

void compress_literals(ByteSpan input, Bytes& output) {
  append_zstd_frame(input, ZSTD_minCLevel(), ZSTD_ps_enable, output);
}

void decompress_bytes(ByteSpan frame, std::size_t max_size, Bytes& output) {
  read_zstd_frame(frame, max_size, output, {});
}

Bytes make_patch(ByteSpan base, ByteSpan input) {
  constexpr int kLevel = 3;  // Its window of 2 MiB covers `base`.
  Bytes patch;
  append_zstd_frame(input, kLevel, ZSTD_ps_auto, patch, base);
  return patch;
}

Bytes apply_patch(ByteSpan base, ByteSpan patch, std::size_t max_size) {
  Bytes output;
  read_zstd_frame(patch, max_size, output, base);
  return output;
}

}  // namespace lomond
