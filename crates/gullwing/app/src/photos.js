// Shrinking a photo. Only its pixels are encoded again, so it loses its location, camera, time and thumbnail.

const JPEG_QUALITY = 0.75;

/**
 * Returns a canvas with `source` upright on white, at most `maxSizePx` wide and high.
 * @param {Blob | HTMLVideoElement} source
 * @param {number} maxSizePx
 */
export async function drawImage(source, maxSizePx) {
  const bitmap = await createImageBitmap(source);
  const scale = Math.min(1, maxSizePx / Math.max(bitmap.width, bitmap.height));
  const canvas = new OffscreenCanvas(Math.ceil(bitmap.width * scale), Math.ceil(bitmap.height * scale));
  const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.fillStyle = "white";
  context.fillRect(0, 0, canvas.width, canvas.height);
  context.imageSmoothingQuality = "high";
  context.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
  bitmap.close();
  return context;
}

/**
 * The result has a neutral name, because a camera's names have the date.
 * @param {Blob} photo
 * @param {number} maxSizePx
 */
export async function shrinkPhoto(photo, maxSizePx) {
  const { canvas } = await drawImage(photo, maxSizePx);
  const blob = await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY });
  return new File([blob], "photo.jpg", { type: blob.type });
}
