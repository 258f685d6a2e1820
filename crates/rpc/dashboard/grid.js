// The grid of cores and slots. It is a canvas, because 341 cores make 10,912 cells.

/** @import { Position, SlotRow } from "./api.js" */

const SLOT_COUNT = 32;
/** Up to this many cores are rows, with time running to the right. More are columns. */
const MAX_CORE_ROW_COUNT = 16;
const LEFT_MARGIN = 60;
const TOP_MARGIN = 20;
const MIN_LABEL_WIDTH = 70;
const MIN_LABEL_HEIGHT = 17;
/** @type {Record<string, [number, number]>} */
const ARROW_STEPS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

export class Grid {
  /** @type {SlotRow[]} */
  #slots = [];
  /** @type {Position | undefined} */
  #selection;
  #canvas;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {(position: Position) => void} onSelect
   */
  constructor(canvas, onSelect) {
    this.#canvas = canvas;
    /** @type {(column: number, row: number) => void} */
    const selectCell = (column, row) => {
      const position = this.#findPosition(column, row);
      if (position) onSelect(position);
    };
    canvas.addEventListener("click", ({ offsetX, offsetY }) => {
      const { width, height } = this.#computeLayout();
      selectCell(Math.floor((offsetX - LEFT_MARGIN) / width), Math.floor((offsetY - TOP_MARGIN) / height));
    });
    canvas.addEventListener("keydown", (event) => {
      const step = ARROW_STEPS[event.key];
      if (!step || !this.#selection) return;
      event.preventDefault();
      const [column, row] = this.#findCell(this.#selection);
      if (this.#findPosition(column, row)) return selectCell(column + step[0], row + step[1]);
      // The selection is outside the grid, so any arrow key selects the oldest slot.
      const { slot, cells } = this.#slots[this.#slots.length - 1];
      onSelect({ core: Math.min(this.#selection.core, cells.length - 1), slot });
    });
    window.addEventListener("resize", () => this.draw(this.#slots, this.#selection));
  }

  /**
   * @param {SlotRow[]} slots
   * @param {Position | undefined} selection
   */
  draw(slots, selection) {
    this.#slots = slots;
    this.#selection = selection;
    const canvas = this.#canvas;
    const { rowCount, width, height } = this.#computeLayout();
    const canvasHeight = TOP_MARGIN + rowCount * height + 2;
    canvas.style.height = `${canvasHeight}px`;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvasHeight * devicePixelRatio;
    const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    context.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(canvas);
    const [columnGap, rowGap] = this.#hasCoreRows() ? [width < 16 ? 1 : 3, 3] : [width < 8 ? 0 : 1, 1];
    /** @type {(position: Position, padding: number) => void} */
    const traceCell = (position, padding) => {
      const [column, row] = this.#findCell(position);
      // Whole pixels keep cells that are 3 pixels wide sharp.
      const [left, right] = [column, column + 1].map((edge) => Math.round(LEFT_MARGIN + edge * width));
      const top = TOP_MARGIN + row * height;
      const [cellWidth, cellHeight] = [right - left - columnGap + 2 * padding, height - rowGap + 2 * padding];
      context.beginPath();
      context.roundRect(left - padding, top - padding, cellWidth, cellHeight, rowGap > 1 ? 4 : 0);
    };
    for (const { slot, cells } of slots) {
      for (const [core, cell] of cells.entries()) {
        context.fillStyle = style.getPropertyValue(`--${cell}`);
        traceCell({ core, slot }, 0);
        context.fill();
      }
    }
    if (selection && slots.some(({ slot }) => slot === selection.slot)) {
      context.strokeStyle = style.color;
      context.lineWidth = 2;
      traceCell(selection, 1);
      context.stroke();
    }
    context.font = `12px ${style.fontFamily}`;
    context.fillStyle = style.getPropertyValue("--muted");
    this.#drawLabels(context);
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawLabels(context) {
    const { hasCoreRows, columnCount, rowCount, width, height } = this.#computeLayout();
    context.textBaseline = "middle";
    for (let column = 0; (columnCount - column) * width >= MIN_LABEL_WIDTH / 2; column++) {
      const position = this.#findPosition(column, 0);
      const value = hasCoreRows ? position?.slot : position?.core;
      if (value === undefined || value % chooseLabelStep(MIN_LABEL_WIDTH / width) > 0) continue;
      context.fillText(
        hasCoreRows ? `${value}` : `core ${value}`,
        LEFT_MARGIN + column * width,
        TOP_MARGIN / 2 - 1,
      );
    }
    for (let row = 0; row < rowCount; row++) {
      const position = this.#findPosition(columnCount - 1, row);
      const value = hasCoreRows ? position?.core : position?.slot;
      if (value === undefined || value % chooseLabelStep(MIN_LABEL_HEIGHT / height) > 0) continue;
      context.fillText(hasCoreRows ? `core ${value}` : `${value}`, 0, TOP_MARGIN + (row + 0.5) * height);
    }
    context.fillText("slot", 0, TOP_MARGIN / 2 - 1);
  }

  #hasCoreRows() {
    return (this.#slots[0]?.cells.length ?? 0) <= MAX_CORE_ROW_COUNT;
  }

  #computeLayout() {
    const coreCount = this.#slots[0]?.cells.length ?? 0;
    const hasCoreRows = this.#hasCoreRows();
    const [columnCount, rowCount] = hasCoreRows ? [SLOT_COUNT, coreCount] : [coreCount, SLOT_COUNT];
    const width = (this.#canvas.clientWidth - LEFT_MARGIN - 2) / columnCount;
    return { hasCoreRows, columnCount, rowCount, width, height: hasCoreRows ? 26 : 10 };
  }

  /**
   * Returns the column and the row.
   * @param {Position} position
   */
  #findCell({ core, slot }) {
    const age = this.#slots[0].slot - slot;
    return this.#hasCoreRows() ? [SLOT_COUNT - 1 - age, core] : [core, age];
  }

  /**
   * @param {number} column
   * @param {number} row
   * @returns {Position | undefined}
   */
  #findPosition(column, row) {
    const [core, age] = this.#hasCoreRows() ? [row, SLOT_COUNT - 1 - column] : [column, row];
    const slotRow = this.#slots[age];
    return slotRow?.cells[core] === undefined ? undefined : { core, slot: slotRow.slot };
  }
}

/** @param {number} minStep */
function chooseLabelStep(minStep) {
  return [1, 2, 5, 10, 20, 50].find((step) => step >= minStep) ?? 100;
}
