#include "tape/generator/segment_compression.h"

#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>

#include <memory>

#include "base/error.h"

namespace lomond::generator {
namespace {

constexpr int kCompressionLevel = 1;

Bytes compress_gzip_member(ByteSpan input) {
  z_stream stream{};
  if (deflateInit2(&stream, kCompressionLevel, Z_DEFLATED, MAX_WBITS + 16, /*memLevel=*/8, Z_DEFAULT_STRATEGY) !=
      Z_OK) {
    throw std::bad_alloc();
  }
  const std::unique_ptr<z_stream, decltype(&deflateEnd)> stream_owner(&stream, deflateEnd);
  Bytes output(deflateBound(&stream, input.size()));
  stream.next_in = input.data();
  stream.avail_in = static_cast<uInt>(input.size());
  stream.next_out = output.data();
  stream.avail_out = static_cast<uInt>(output.size());
  if (const int status = deflate(&stream, Z_FINISH); status != Z_STREAM_END) throw Error("gzip: {}", zError(status));
  output.resize(stream.total_out);
  return output;
}

Bytes compress_zstd_frame(ByteSpan input) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  if (context == nullptr) throw std::bad_alloc();
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kCompressionLevel);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  Bytes output(ZSTD_compressBound(input.size()));
  const std::size_t size = ZSTD_compress2(context.get(), output.data(), output.size(), input.data(), input.size());
  if (ZSTD_isError(size) != 0) throw Error("zstd: {}", ZSTD_getErrorName(size));
  output.resize(size);
  return output;
}

}  // namespace

void compress_segment(TapeCompression compression, Bytes& bytes) {
  if (compression == TapeCompression::kGzip) bytes = compress_gzip_member(bytes);
  if (compression == TapeCompression::kZstd) bytes = compress_zstd_frame(bytes);
}

}  // namespace lomond::generator
